fabric_library(router fabric_clock fabric_wire)
