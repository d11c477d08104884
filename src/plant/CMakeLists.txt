find_package(tomlplusplus REQUIRED)
find_library(UTF8PROC libutf8proc.a REQUIRED)
fabric_library(plant fabric_io fmt::fmt Boost::headers)
target_link_libraries(fabric_plant PRIVATE tomlplusplus::tomlplusplus ${UTF8PROC})
