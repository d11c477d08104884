fabric_library(http fabric_io Boost::json Boost::url Threads::Threads fmt::fmt)
