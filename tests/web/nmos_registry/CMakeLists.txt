cmake_language(DEFER CALL give_lanes)
fabric_test(nmos_registry fabric_nmos_registry)

set(suites Api Leases Failover Receivers Owners Waiting StaleRequests Rules Names Spares SlowDisks NewLeader Crowd)
set(scripts registry registry registry registry owners takes takes takes takes takes takes takes crowd)
foreach(suite script IN ZIP_LISTS suites scripts)
  add_test(NAME nmos_registry.EndToEnd.${suite} COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/${script}_end_to_end.py ${suite})
  set_tests_properties(nmos_registry.EndToEnd.${suite} PROPERTIES TIMEOUT 300 SKIP_RETURN_CODE 77
    ENVIRONMENT "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli")
endforeach()
set_property(TEST nmos_registry.EndToEnd.Crowd PROPERTY PROCESSORS 4)
set_property(TEST nmos_registry.EndToEnd.Crowd APPEND PROPERTY ENVIRONMENT TMPDIR=/dev/shm)

# A take for a third party is given up after 2 s, which one stall of a busy machine's disk can use up.
set_property(TEST nmos_registry.EndToEnd.Api nmos_registry.EndToEnd.Receivers nmos_registry.EndToEnd.Waiting
             nmos_registry.EndToEnd.Rules nmos_registry.EndToEnd.Names nmos_registry.EndToEnd.Spares
             nmos_registry.EndToEnd.NewLeader nmos_registry.EndToEnd.StaleRequests
             APPEND PROPERTY ENVIRONMENT TMPDIR=/dev/shm)

covers_glue(nmos_registry.EndToEnd.Api)
