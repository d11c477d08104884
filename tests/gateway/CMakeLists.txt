cmake_language(DEFER CALL give_lanes)
fabric_test(gateway fabric_gateway)

add_test(NAME gateway.EndToEnd COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/with_ffmpeg.py)
add_test(NAME gateway.ForBroadcasters COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/for_broadcasters.py)
set_tests_properties(gateway.EndToEnd gateway.ForBroadcasters PROPERTIES TIMEOUT 400 PROCESSORS ${wide_cpus} ENVIRONMENT
  "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli:${PROJECT_SOURCE_DIR}/tests/e2e")

covers_glue(gateway.EndToEnd)
