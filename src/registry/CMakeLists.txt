fabric_library(registry fabric_agent fabric_admission fabric_log spdlog::spdlog)
