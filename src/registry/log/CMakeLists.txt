fabric_library(log fabric_plant)
