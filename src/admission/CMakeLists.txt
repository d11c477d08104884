fabric_library(admission fabric_plant Boost::headers)
