cmake_language(DEFER CALL give_lanes)
add_test(NAME docs.Links COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/links.py)
set_tests_properties(docs.Links PROPERTIES PROCESSORS 1 ENVIRONMENT "CMAKE=${CMAKE_COMMAND};BUILD=${PROJECT_BINARY_DIR}")
