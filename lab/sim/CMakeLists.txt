fabric_library(sim fabric_faults fabric_log)
