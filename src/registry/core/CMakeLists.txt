fabric_library(registry fabric_control fabric_admission fabric_log spdlog::spdlog)
