cmake_language(DEFER CALL give_lanes)
set(test_cpus ${plant_cpus})
fabric_test(launch fabric_launch fabric_http fabric_runtime)
target_compile_definitions(launch_test PRIVATE FABRIC_PROGRAM="$<TARGET_FILE:fabric>")
add_dependencies(launch_test fabric fabric-lab)

add_test(NAME launch.two_hosts COMMAND ${own_cpus} ${CMAKE_CURRENT_SOURCE_DIR}/two_hosts.sh $<TARGET_FILE:fabric> $<TARGET_FILE:fabric-lab>)
set_tests_properties(launch.two_hosts PROPERTIES SKIP_RETURN_CODE 77)

add_library(mock_kernel MODULE mock_kernel/adjtimex.cpp)
target_compile_definitions(launch_test PRIVATE FABRIC_MOCK_KERNEL_LIBRARY="$<TARGET_FILE:mock_kernel>")
add_dependencies(launch_test mock_kernel)

add_library(slow_memory MODULE mock_kernel/slow_memory.cpp)

add_library(small_buffers MODULE mock_kernel/small_buffers.cpp)
target_compile_definitions(launch_test PRIVATE FABRIC_SMALL_BUFFERS_LIBRARY="$<TARGET_FILE:small_buffers>")
add_dependencies(launch_test small_buffers)

# These are also loaded into programs that have no sanitizer's runtime.
foreach(preloaded mock_kernel slow_memory small_buffers)
  target_compile_options(${preloaded} PRIVATE -fno-sanitize=all)
  target_link_options(${preloaded} PRIVATE -fno-sanitize=all)
endforeach()

add_test(NAME launch.two_networks
         COMMAND ${own_cpus} python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/two_networks.py $<TARGET_FILE:fabric> $<TARGET_FILE:small_buffers>)
set_tests_properties(launch.two_networks PROPERTIES SKIP_RETURN_CODE 77)
add_test(NAME launch.kernel_forwarding COMMAND ${own_cpus} /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/kernel_forwarding.py)
set_tests_properties(launch.kernel_forwarding PROPERTIES SKIP_RETURN_CODE 77 PROCESSORS 4
                     ENVIRONMENT "PYTHONPATH=${PROJECT_SOURCE_DIR}/bench;FABRIC_BUILD=${PROJECT_BINARY_DIR}")

add_test(NAME launch.venue COMMAND ${own_cpus} /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/venue.py $<TARGET_FILE:fabric>)
set_tests_properties(launch.venue PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 600
                     ENVIRONMENT "PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli")

foreach(suite MissedChange LostRegistry ComingBack Restarts Crashes PowerCut Users Names InputPorts KeptPorts Supervising Commands)
  add_test(NAME launch.SeveralHosts.${suite} COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/several_hosts.py ${suite})
  set_tests_properties(launch.SeveralHosts.${suite} PROPERTIES TIMEOUT 600
    ENVIRONMENT "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli")
endforeach()

covers_glue(launch.two_hosts launch.venue launch.kernel_forwarding)
