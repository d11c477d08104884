fabric_library(io fabric_plant)
