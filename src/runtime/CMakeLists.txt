fabric_library(runtime fabric_io fmt::fmt)
