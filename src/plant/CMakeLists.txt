find_package(tomlplusplus REQUIRED)
fabric_library(plant fabric_io fmt::fmt Boost::headers)
target_link_libraries(fabric_plant PRIVATE tomlplusplus::tomlplusplus)
