fabric_library(edge fabric_media fabric_plant fabric_wire spdlog::spdlog fabric_control)
