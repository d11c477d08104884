add_executable(fabric-gateway main.cpp)
target_link_libraries(fabric-gateway PRIVATE fabric_gateway fabric_launch)
