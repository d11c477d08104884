fabric_library(nmos fabric_api)
