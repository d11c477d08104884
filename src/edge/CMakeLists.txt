fabric_library(edge fabric_media fabric_wire spdlog::spdlog)
