fabric_library(io fabric_time)
