fabric_library(regions fabric_api)
