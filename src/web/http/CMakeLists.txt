fabric_library(http fabric_io fabric_runtime fabric_security Boost::json Boost::url Threads::Threads fmt::fmt)
