find_package(CLI11 REQUIRED)
fabric_add_folders(*)

add_library(fabric_lab_main OBJECT main.cpp)
target_link_libraries(fabric_lab_main PUBLIC fabric_search CLI11::CLI11 spdlog::spdlog)
target_compile_definitions(fabric_lab_main PRIVATE FABRIC_SOURCE_DIR="${PROJECT_SOURCE_DIR}")

add_executable(fabric-lab)
target_link_libraries(fabric-lab PRIVATE fabric_lab_main)

# The same program, with the files that include faults/sabotage.h compiled again. The linker takes these
# copies in preference to the libraries'. Run CMake again after adding that include to a file.
# A unity build has no single files to replace.
if(FABRIC_TESTS AND NOT CMAKE_UNITY_BUILD)
  file(GLOB product_sources ${PROJECT_SOURCE_DIR}/src/*/*.cpp)
  add_executable(fabric-lab-sabotaged)
  foreach(source ${product_sources})
    file(STRINGS ${source} includes REGEX "#include \"faults/sabotage.h\"")
    if(includes)
      target_sources(fabric-lab-sabotaged PRIVATE ${source})
    endif()
  endforeach()
  target_compile_definitions(fabric-lab-sabotaged PRIVATE FABRIC_SABOTAGE_BUILD)
  target_link_libraries(fabric-lab-sabotaged PRIVATE fabric_lab_main)
endif()
