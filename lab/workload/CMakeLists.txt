fabric_library(workload fabric_judge Boost::json)
