find_package(ZLIB REQUIRED)
fabric_library(as_run fabric_evidence ZLIB::ZLIB)
