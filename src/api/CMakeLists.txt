fabric_library(api fabric_http fabric_registry)
