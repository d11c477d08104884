# Each NAME_fuzz.cpp is a libFuzzer program in the fuzz preset. The release preset only compiles it, so that it keeps up.
# It is linked with the library of each folder that it includes a header from.
if(FABRIC_SANITIZE AND NOT FABRIC_SANITIZE MATCHES fuzzer)
  return()
endif()
file(GLOB sources CONFIGURE_DEPENDS *_fuzz.cpp)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  file(STRINGS ${source} libraries REGEX "^#include \"[a-z_/]+/")
  list(TRANSFORM libraries REPLACE /core/ /)  # such a folder's library is named after its parent
  list(TRANSFORM libraries REPLACE /state/ /)  # and this one is linked by that
  list(TRANSFORM libraries REPLACE "^#include \"([a-z_]+/)*([a-z_]+)/.*" "fabric_\\2")
  list(REMOVE_ITEM libraries fabric_fuzz)  # headers here have none
  if(FABRIC_SANITIZE MATCHES fuzzer)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name} OBJECT ${source})
  endif()
  target_link_libraries(${name} PRIVATE ${libraries})
  target_compile_definitions(${name} PRIVATE FABRIC_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
endforeach()
foreach(name edge_fuzz edge_timing_fuzz)
  target_link_libraries(${name} PRIVATE GTest::gtest)  # for their bench
endforeach()
