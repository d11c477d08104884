fabric_library(agent fabric_control)
