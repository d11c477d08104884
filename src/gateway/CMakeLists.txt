find_package(PkgConfig REQUIRED)
pkg_check_modules(CODECS REQUIRED IMPORTED_TARGET GLOBAL srt libavcodec libavfilter libavformat libavutil libswresample)
fabric_library(gateway fabric_control fabric_plant fabric_runtime PkgConfig::CODECS spdlog::spdlog)
