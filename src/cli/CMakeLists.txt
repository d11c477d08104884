fabric_library(cli fabric_admission fabric_security fabric_sheet)

add_executable(fabric main.cpp)
target_link_libraries(fabric PRIVATE fabric_cli fabric_launch)
target_compile_definitions(fabric PRIVATE FABRIC_VERSION="${PROJECT_VERSION}")
