find_package(ZLIB REQUIRED)
fabric_library(signal fabric_media fabric_plant ZLIB::ZLIB)
