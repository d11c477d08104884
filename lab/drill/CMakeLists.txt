find_package(tomlplusplus REQUIRED)
fabric_library(drill fabric_harness fabric_history fabric_drawn spdlog::spdlog)
target_link_libraries(fabric_drill PRIVATE tomlplusplus::tomlplusplus)
