find_package(ZLIB REQUIRED)
fabric_library(agent fabric_control ZLIB::ZLIB)
