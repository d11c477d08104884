cmake_language(DEFER CALL give_lanes)
fabric_test(panels fabric_panels fabric_roles fabric_sim)

foreach(suite Protocols Numbers)
  add_test(NAME panels.EndToEnd.${suite} COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/on_a_plant.py ${suite})
  set_tests_properties(panels.EndToEnd.${suite} PROPERTIES TIMEOUT 300
    ENVIRONMENT "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli")
endforeach()

covers_glue(panels.EndToEnd.Protocols)
