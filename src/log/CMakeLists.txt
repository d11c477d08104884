fabric_library(log fabric_io)
