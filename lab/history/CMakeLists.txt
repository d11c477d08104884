fabric_library(history fabric_faults fabric_judge Boost::url)
