add_test(NAME e2e.ThirdParties COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/third_parties.py)
add_test(NAME e2e.FirstShow COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/first_show.py)
add_test(NAME e2e.Senders COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/senders.py)
# Alone, because a packet that ffmpeg or GStreamer sends late or drops on a busy host cannot match.
set_tests_properties(e2e.ThirdParties e2e.FirstShow e2e.Senders PROPERTIES TIMEOUT 300 RUN_SERIAL ON
                     ENVIRONMENT "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli")

add_test(NAME e2e.LongShow COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/long_show.py)
set_tests_properties(e2e.LongShow PROPERTIES TIMEOUT 300 LABELS long ENVIRONMENT
  "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli:${PROJECT_SOURCE_DIR}/tests/web/nmos_node")
