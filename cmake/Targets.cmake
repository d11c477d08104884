# Adds every folder that matches one of the patterns and has a CMakeLists.txt.
function(fabric_add_folders)
  list(TRANSFORM ARGN APPEND /CMakeLists.txt OUTPUT_VARIABLE patterns)
  file(GLOB lists CONFIGURE_DEPENDS ${patterns})
  foreach(list ${lists})
    cmake_path(GET list PARENT_PATH folder)
    add_subdirectory(${folder})
    get_directory_property(tests DIRECTORY ${folder} TESTS)
    get_directory_property(has_lanes DIRECTORY ${folder} FABRIC_HAS_LANES)
    if(tests AND NOT has_lanes)
      message(FATAL_ERROR "${list} adds tests, so it needs: cmake_language(DEFER CALL give_lanes)")
    endif()
  endforeach()
endfunction()

# All that must exist before the sources can be linted.
add_custom_target(generated_sources)

# fabric_library(NAME DEPENDENCY...): the target fabric_NAME, from this folder's .cpp and .proto files.
# Headers, generated ones too, are included as "folder/file.h".
function(fabric_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB protos CONFIGURE_DEPENDS *.proto)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  foreach(source ${sources})
    file(STRINGS ${source} sabotaged REGEX "#include \"base/io/sabotage.h\"")
    if(sabotaged AND NOT FABRIC_SANITIZE)  # compiled alone, so that fabric-lab-sabotaged can replace it
      set_source_files_properties(${source} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
      set_property(GLOBAL APPEND PROPERTY FABRIC_SABOTAGED ${source})
    endif()
  endforeach()
  set(generated ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated})
  foreach(proto ${protos})
    cmake_path(RELATIVE_PATH proto BASE_DIRECTORY ${PROJECT_SOURCE_DIR}/src OUTPUT_VARIABLE stem)
    cmake_path(REMOVE_EXTENSION stem)
    add_custom_command(
      OUTPUT ${generated}/${stem}.pb.cc ${generated}/${stem}.pb.h
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated} ${proto}
      DEPENDS ${proto})
    string(MAKE_C_IDENTIFIER generate_${stem} generator)
    add_custom_target(${generator} DEPENDS ${generated}/${stem}.pb.h)
    add_dependencies(generated_sources ${generator})
    list(APPEND sources ${generated}/${stem}.pb.cc)
    set_source_files_properties(${generated}/${stem}.pb.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
    list(APPEND ARGN protobuf::libprotobuf-lite)
  endforeach()
  if(sources)
    add_library(fabric_${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(fabric_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(fabric_${name} ${scope} ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_include_directories(fabric_${name} SYSTEM ${scope} ${generated})
  target_link_libraries(fabric_${name} ${scope} ${ARGN})
endfunction()

# fabric_test(NAME DEPENDENCY...): the GoogleTest program NAME_test, from this folder's .cpp files.
# One that links the simulator, or whose folder sets `in_virtual_time`, is labelled `simulated`: it never waits for
# real time, so a busy host is no matter. Each test of any other gets a lane, which is `test_cpus` wide if the folder sets that.
function(fabric_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}
                        CROSSCOMPILING_EMULATOR "${own_network}") # what each test runs under
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  target_compile_definitions(${name}_test PRIVATE FABRIC_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  # A test's own code takes longer to optimise than to run. The libraries that it tests keep their level.
  if(FABRIC_SANITIZE)
    target_compile_options(${name}_test PRIVATE -Og)
  else()
    target_compile_options(${name}_test PRIVATE -O1)
  endif()
  if(fabric_sim IN_LIST ARGN OR in_virtual_time)
    set(properties LABELS unit-simulated)
  else()
    if(NOT DEFINED test_cpus)
      set(test_cpus ${unit_cpus})
    endif()
    lane_of(${test_cpus})
    set(properties LABELS unit ${lane})
  endif()
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES ${properties})
endfunction()
