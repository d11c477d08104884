fabric_library(time)
