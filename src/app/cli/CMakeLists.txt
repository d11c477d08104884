fabric_library(cli fabric_admission fabric_launch fabric_runtime fabric_security fabric_sheet)

add_executable(fabric main.cpp)
# A template's code lies with the first library that uses it, so those that every process runs come first.
set(libraries mesh clock wire runtime plant faults oscillator control node agent signal roles launch editions
              http api console nmos nmos_node edge security registry cli)
list(TRANSFORM libraries PREPEND fabric_)
target_link_libraries(fabric PRIVATE ${libraries})
if(NOT FABRIC_SANITIZE)
  fabric_link_lean(fabric)
  target_link_options(fabric PRIVATE LINKER:-z,max-page-size=0x200000,-z,separate-code)  # for runtime/hot_code.h
endif()
