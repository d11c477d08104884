find_package(CLI11 REQUIRED)
fabric_add_folders(*)

add_library(fabric_lab_main OBJECT main.cpp)
target_link_libraries(fabric_lab_main PUBLIC fabric_search CLI11::CLI11 spdlog::spdlog)
target_compile_definitions(fabric_lab_main PRIVATE FABRIC_SOURCE_DIR="${PROJECT_SOURCE_DIR}")

add_executable(fabric-lab)
target_link_libraries(fabric-lab PRIVATE fabric_lab_main)

# The same program, with the files that include base/io/sabotage.h compiled again. The linker takes these
# copies in preference to the libraries'. Run CMake again after adding that include to a file.
get_property(sabotaged GLOBAL PROPERTY FABRIC_SABOTAGED)
if(FABRIC_TESTS AND sabotaged)
  add_executable(fabric-lab-sabotaged ${sabotaged})
  set_target_properties(fabric-lab-sabotaged PROPERTIES UNITY_BUILD OFF)
  target_compile_definitions(fabric-lab-sabotaged PRIVATE FABRIC_SABOTAGE_BUILD)
  target_link_libraries(fabric-lab-sabotaged PRIVATE fabric_lab_main)
endif()
