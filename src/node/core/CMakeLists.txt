fabric_library(node fabric_mesh fabric_control)
