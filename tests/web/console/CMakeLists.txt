function(console_suites script)
  foreach(suite ${ARGN})
    add_test(NAME console.${suite} COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/${script} ${suite})
    set_tests_properties(console.${suite} PROPERTIES TIMEOUT 400 PROCESSORS 2
                         ENVIRONMENT "FABRIC=$<TARGET_FILE:fabric>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/app/cli:${PROJECT_SOURCE_DIR}/tests/web/nmos_registry")
  endforeach()
endfunction()

console_suites(in_chromium.py Panel Operations Failures Demo Credentials Editions HostClocks)
console_suites(only_what_was_chosen.py GivenUp Gestures Cues Cancels)
console_suites(as_shown.py Presets Overrides Blind Map Revoked FractionalRate)
console_suites(ease_of_use.py Typing LongNames FastPictures)
console_suites(what_happened.py Troubles ThirdParties NoQuorum Log)
set_property(TEST console.HostClocks APPEND PROPERTY ENVIRONMENT "MOCK_KERNEL=$<TARGET_FILE:mock_kernel>")
