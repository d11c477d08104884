cmake_language(DEFER CALL give_lanes)
fabric_test(regions fabric_sim fabric_roles fabric_runtime)

add_test(NAME regions.EndToEnd COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/regions_end_to_end.py)
add_test(NAME regions.Secured COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/secured_regions.py)
set(helpers ${PROJECT_SOURCE_DIR}/tests/app/cli:${PROJECT_SOURCE_DIR}/tests/web/console)
set_tests_properties(regions.EndToEnd regions.Secured PROPERTIES TIMEOUT 300 SKIP_RETURN_CODE 77
                     ENVIRONMENT "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${helpers}")
