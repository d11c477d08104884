cmake_language(DEFER CALL give_lanes)
fabric_test(regions fabric_sim fabric_roles fabric_runtime)

add_test(NAME regions.EndToEnd COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/regions_end_to_end.py)
set(helpers ${PROJECT_SOURCE_DIR}/tests/app/cli:${PROJECT_SOURCE_DIR}/tests/web/console)
set_tests_properties(regions.EndToEnd PROPERTIES TIMEOUT 300
                     ENVIRONMENT "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${helpers}")
