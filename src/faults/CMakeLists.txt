fabric_library(faults fabric_io Boost::json fmt::fmt)
