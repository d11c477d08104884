find_library(SAMPLERATE samplerate REQUIRED)
fabric_library(edge fabric_media fabric_plant fabric_wire spdlog::spdlog fabric_control ${SAMPLERATE})
