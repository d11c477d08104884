set(independent /usr/bin/python3 -B -m tests.independent)
add_test(NAME independent.Promises COMMAND ${independent} --fabric $<TARGET_FILE:fabric> --seconds 30
         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
# It keeps 25 processes busy, so it runs alone, and the label leaves it out of CI's sanitizer stage.
set_tests_properties(independent.Promises PROPERTIES TIMEOUT 600 RUN_SERIAL ON LABELS long)

# A saved record makes the forgeries the same on every machine.
add_test(NAME independent.Forgeries COMMAND ${independent} --record tests/independent/sample.json.gz --doctor
         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
