fabric_library(drawn fabric_workload)
