foreach(suite Panel Operations Failures Demo Credentials Editions HostClocks)
  add_test(NAME console.${suite} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/in_chromium.py ${suite})
  set_tests_properties(console.${suite} PROPERTIES TIMEOUT 400 PROCESSORS 2
                       ENVIRONMENT "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli")
endforeach()
set_property(TEST console.HostClocks APPEND PROPERTY ENVIRONMENT "MOCK_KERNEL=$<TARGET_FILE:mock_kernel>")
