fabric_library(plant fabric_time fmt::fmt)
