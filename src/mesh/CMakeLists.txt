fabric_library(mesh fabric_clock fabric_wire spdlog::spdlog)
