fabric_library(io fabric_time fmt::fmt Boost::headers)
