fabric_library(launch fabric_console fabric_panels fabric_runtime fabric_roles fabric_store fabric_http Boost::json Boost::url)
