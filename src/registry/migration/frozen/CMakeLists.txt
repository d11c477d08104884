fabric_library(frozen fabric_control fabric_log spdlog::spdlog)
