fabric_library(nmos fabric_api fabric_dns_sd)
