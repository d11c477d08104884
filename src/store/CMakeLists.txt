fabric_library(store fabric_log)
