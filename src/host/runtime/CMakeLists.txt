fabric_library(runtime fabric_plant fabric_faults fabric_oscillator fabric_security fabric_wire Boost::headers fmt::fmt spdlog::spdlog Threads::Threads)

# The kernel's programs are compiled apart, and built into the library.
find_program(BPF_COMPILER clang REQUIRED)
find_library(LIBBPF bpf REQUIRED)
set(object ${CMAKE_CURRENT_BINARY_DIR}/forward.bpf.o)
set(listing ${PROJECT_BINARY_DIR}/generated/forward_object.inc)
add_custom_command(
  OUTPUT ${listing}
  COMMAND ${BPF_COMPILER} -target bpf -mcpu=v3 -O2 -g -ffile-prefix-map=${PROJECT_SOURCE_DIR}= -Wall -Werror -I${PROJECT_SOURCE_DIR}/src
          -I/usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -c ${CMAKE_CURRENT_SOURCE_DIR}/forward.bpf.c -o ${object}
  COMMAND xxd -i < ${object} > ${listing}
  DEPENDS forward.bpf.c kernel_port.h ${PROJECT_SOURCE_DIR}/src/base/wire/forwarding_table.h)
add_custom_target(forward_object DEPENDS ${listing})
add_dependencies(fabric_runtime forward_object)
add_dependencies(generated_sources forward_object)
set_source_files_properties(kernel_forwarding.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_link_libraries(fabric_runtime PUBLIC ${LIBBPF})
