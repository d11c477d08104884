fabric_library(workload fabric_plant Boost::json)
