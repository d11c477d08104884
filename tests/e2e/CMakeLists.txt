cmake_language(DEFER CALL give_lanes)
add_test(NAME e2e.ThirdParties COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/third_parties.py)
add_test(NAME e2e.FirstShow COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/first_show.py)
add_test(NAME e2e.Senders COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/senders.py)
add_test(NAME e2e.Compressed COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/compressed.py)
add_test(NAME e2e.ChannelMaps COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/channel_maps.py)
add_test(NAME e2e.Twins COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/twins.py)
add_test(NAME e2e.RemoteMatch COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/match_page.py)
# In wide lanes, because a packet that ffmpeg or GStreamer sends late or drops on a busy host cannot match.
set_tests_properties(e2e.ThirdParties e2e.FirstShow e2e.Senders e2e.Compressed e2e.ChannelMaps e2e.Twins e2e.RemoteMatch
                     PROPERTIES TIMEOUT 300 PROCESSORS ${wide_cpus}
                     ENVIRONMENT "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli")
set_tests_properties(e2e.ThirdParties e2e.FirstShow e2e.Senders e2e.RemoteMatch PROPERTIES RUN_SERIAL ON)
set_tests_properties(e2e.RemoteMatch PROPERTIES SKIP_REGULAR_EXPRESSION "OK \\(skipped=1\\)")

add_test(NAME e2e.LongShow COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/long_show.py)
set_tests_properties(e2e.LongShow PROPERTIES TIMEOUT 300 LABELS long ENVIRONMENT
  "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli:${PROJECT_SOURCE_DIR}/tests/web/nmos_node")

covers_glue(e2e.FirstShow)
