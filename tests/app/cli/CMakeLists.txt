cmake_language(DEFER CALL give_lanes)
fabric_test(cli fabric_cli)

foreach(suite Api Commands Failover)
  add_test(NAME cli.EndToEnd.${suite} COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/end_to_end.py ${suite})
  set_tests_properties(cli.EndToEnd.${suite} PROPERTIES ENVIRONMENT FABRIC=$<TARGET_FILE:fabric> TIMEOUT 300)
endforeach()

add_test(NAME cli.Recovery COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/recovery.py)
set_tests_properties(cli.Recovery PROPERTIES ENVIRONMENT FABRIC=$<TARGET_FILE:fabric> TIMEOUT 600)

add_test(NAME cli.Operations COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/operations.py)
set_tests_properties(cli.Operations PROPERTIES ENVIRONMENT FABRIC=$<TARGET_FILE:fabric> TIMEOUT 300)

add_test(NAME cli.Bookings COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/bookings.py)
set_tests_properties(cli.Bookings PROPERTIES ENVIRONMENT FABRIC=$<TARGET_FILE:fabric> TIMEOUT 300)

add_test(NAME cli.AsRun COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/as_run.py)
set_tests_properties(cli.AsRun PROPERTIES ENVIRONMENT FABRIC=$<TARGET_FILE:fabric> TIMEOUT 300)

add_test(NAME cli.Levels COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/levels.py)
set_tests_properties(cli.Levels PROPERTIES ENVIRONMENT FABRIC=$<TARGET_FILE:fabric> TIMEOUT 300)

add_test(NAME cli.HandOver COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/hand_over.py)
set_tests_properties(cli.HandOver PROPERTIES TIMEOUT 300 RUN_SERIAL ON PROCESSORS ${wide_cpus}
  ENVIRONMENT "FABRIC=$<TARGET_FILE:fabric>;SLOW_MEMORY=$<TARGET_FILE:slow_memory>")

foreach(suite Scripted OnAPlant WithAReplicaDown)
  add_test(NAME cli.TrueAnswers.${suite} COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/true_answers.py ${suite})
  set_tests_properties(cli.TrueAnswers.${suite} PROPERTIES ENVIRONMENT FABRIC=$<TARGET_FILE:fabric> TIMEOUT 300)
endforeach()

add_test(NAME cli.AsTyped COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/as_typed.py)
set_tests_properties(cli.AsTyped PROPERTIES ENVIRONMENT FABRIC=$<TARGET_FILE:fabric> TIMEOUT 300)

foreach(suite Uploads Exports)
  add_test(NAME cli.Limits.${suite} COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/limits.py ${suite})
  set_tests_properties(cli.Limits.${suite} PROPERTIES ENVIRONMENT FABRIC=$<TARGET_FILE:fabric> TIMEOUT 300)
endforeach()
# Its plant of 21,000 destinations keeps a CPU busy in each of its processes, which is more than a plant's lane has.
set_tests_properties(cli.Limits.Exports PROPERTIES RUN_SERIAL ON PROCESSORS ${wide_cpus})

add_test(NAME cli.Pipelining COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/pipelining.py)
set_tests_properties(cli.Pipelining PROPERTIES ENVIRONMENT FABRIC=$<TARGET_FILE:fabric> TIMEOUT 300)

add_test(NAME cli.StalledReader COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/stalled_reader.py)
set_tests_properties(cli.StalledReader PROPERTIES ENVIRONMENT FABRIC=$<TARGET_FILE:fabric> TIMEOUT 300)

add_test(NAME cli.Measuring COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/measuring.py)
set_tests_properties(cli.Measuring PROPERTIES ENVIRONMENT FABRIC=$<TARGET_FILE:fabric> TIMEOUT 300)

add_test(NAME cli.Restarting COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/restarting.py)
set_tests_properties(cli.Restarting PROPERTIES ENVIRONMENT FABRIC=$<TARGET_FILE:fabric> TIMEOUT 300)

add_test(NAME cli.Status COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/status.py)
set_tests_properties(cli.Status PROPERTIES ENVIRONMENT FABRIC=$<TARGET_FILE:fabric> TIMEOUT 300)

add_test(NAME cli.Users COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/users.py)
set_tests_properties(cli.Users PROPERTIES TIMEOUT 300
  ENVIRONMENT "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/panels:${PROJECT_SOURCE_DIR}/tests/web/nmos_registry")

add_test(NAME cli.Monitoring COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/monitoring.py)
set_tests_properties(cli.Monitoring PROPERTIES ENVIRONMENT FABRIC=$<TARGET_FILE:fabric> TIMEOUT 300)

# If cmake/linked lacks something that the program uses, the linker quietly takes the shared library.
if(NOT FABRIC_SANITIZE)
  add_test(NAME cli.LoadsNoCxxLibrary COMMAND ${own_cpus} ldd $<TARGET_FILE:fabric>)
  set_tests_properties(cli.LoadsNoCxxLibrary PROPERTIES PROCESSORS 1 FAIL_REGULAR_EXPRESSION "libstdc")
endif()

covers_glue(cli.EndToEnd.Api cli.Recovery)
