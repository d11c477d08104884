cmake_language(DEFER CALL give_lanes)
fabric_test(editions fabric_sim fabric_roles)

foreach(suite Changes Credentials)
  add_test(NAME editions.EndToEnd.${suite} COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/changing.py ${suite})
  set_tests_properties(editions.EndToEnd.${suite} PROPERTIES TIMEOUT 300
    ENVIRONMENT "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli")
endforeach()

add_test(NAME editions.EndToEnd.Offsets COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/offsets.py)
set_tests_properties(editions.EndToEnd.Offsets PROPERTIES TIMEOUT 300
  ENVIRONMENT "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli")

foreach(suite Replicas Secrets)
  add_test(NAME editions.EndToEnd.${suite} COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/replacing.py ${suite})
  set_tests_properties(editions.EndToEnd.${suite} PROPERTIES TIMEOUT 300
    ENVIRONMENT "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli")
endforeach()

add_test(NAME editions.EndToEnd.Nmos COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/changing_nmos.py)
set_tests_properties(editions.EndToEnd.Nmos PROPERTIES TIMEOUT 300 ENVIRONMENT
  "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli:${PROJECT_SOURCE_DIR}/tests/web/nmos_node")

add_test(NAME editions.real COMMAND ${own_network} $<TARGET_FILE:fabric-lab> drill replant --timing ignore)
set_tests_properties(editions.real PROPERTIES PROCESSORS ${wide_cpus} SKIP_RETURN_CODE 3 LABELS long)

covers_glue(editions.EndToEnd.Changes)
