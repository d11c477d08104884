fabric_library(wire fabric_io Boost::headers)
