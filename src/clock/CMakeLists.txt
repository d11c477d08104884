fabric_library(clock fabric_io Boost::headers)
