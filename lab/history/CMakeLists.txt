fabric_library(history fabric_faults Boost::url)
