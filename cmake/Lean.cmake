# fabric_link_lean(PROGRAM): links a program that a host runs by the hundred, so that each process loads little.
#
# It holds only the parts that it uses of the C++ libraries. Their shared forms stay on the link line, and are
# left out because nothing needs them. OpenSSL, SQLite and the C library stay shared, for their security fixes.
function(fabric_link_lean program)
  find_package(tomlplusplus REQUIRED)
  file(GLOB sources ${PROJECT_SOURCE_DIR}/cmake/linked/*.cpp)
  add_library(${program}_linked OBJECT ${sources})
  set_target_properties(${program}_linked PROPERTIES UNITY_BUILD OFF)
  target_link_libraries(${program}_linked PRIVATE fmt::fmt spdlog::spdlog tomlplusplus::tomlplusplus)
  target_link_libraries(${program} PRIVATE ${program}_linked)

  foreach(name boost_json boost_url protobuf-lite)
    find_library(STATIC_${name} lib${name}.a REQUIRED)
    target_link_libraries(${program} PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,${STATIC_${name}}>)
  endforeach()

  target_link_options(${program} PRIVATE -static-libstdc++ -static-libgcc LINKER:--gc-sections,--as-needed)
  if(MOLD)  # the prefix keeps code that seldom runs apart, which the default linker does by itself
    target_link_options(${program} PRIVATE LINKER:--icf=safe,-z,keep-text-section-prefix)
  endif()
endfunction()
