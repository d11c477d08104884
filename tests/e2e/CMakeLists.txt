add_test(NAME e2e.ThirdParties COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/third_parties.py)
add_test(NAME e2e.FirstShow COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/first_show.py)
<<<<<<< HEAD
add_test(NAME e2e.Senders COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/senders.py)
||||||| parent of a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
=======
add_test(NAME e2e.Compressed COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/compressed.py)
add_test(NAME e2e.ChannelMaps COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/channel_maps.py)
add_test(NAME e2e.RemoteMatch COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/match_page.py)
>>>>>>> a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
# Alone, because a packet that ffmpeg or GStreamer sends late or drops on a busy host cannot match.
<<<<<<< HEAD
set_tests_properties(e2e.ThirdParties e2e.FirstShow e2e.Senders PROPERTIES TIMEOUT 300 RUN_SERIAL ON
||||||| parent of a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
set_tests_properties(e2e.ThirdParties e2e.FirstShow PROPERTIES TIMEOUT 300 RUN_SERIAL ON
=======
set_tests_properties(e2e.ThirdParties e2e.FirstShow e2e.Compressed e2e.ChannelMaps e2e.RemoteMatch
                     PROPERTIES TIMEOUT 300 RUN_SERIAL ON
>>>>>>> a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
                     ENVIRONMENT "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli")
<<<<<<< HEAD

add_test(NAME e2e.LongShow COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/long_show.py)
set_tests_properties(e2e.LongShow PROPERTIES TIMEOUT 300 LABELS long ENVIRONMENT
  "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli:${PROJECT_SOURCE_DIR}/tests/web/nmos_node")
||||||| parent of a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
=======
set_tests_properties(e2e.RemoteMatch PROPERTIES SKIP_REGULAR_EXPRESSION "OK \\(skipped=1\\)")
>>>>>>> a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
