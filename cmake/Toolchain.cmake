set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# Assertions stay on in every build, so NDEBUG is never defined.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)  # so that checkouts share a compiler cache
# GCC 12 reports these falsely inside std::string, std::optional and small_vector.
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-stringop-overread;-Wno-maybe-uninitialized>")
add_link_options(-gz)  # debugging tables are most of a program, and the tests link dozens

if(FABRIC_SANITIZE)
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1")
  add_compile_options(-fsanitize=${FABRIC_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${FABRIC_SANITIZE})
  add_link_options(-no-pie)  # or relocations of the sanitizers' tables are a quarter of each program
  if(FABRIC_SANITIZE MATCHES address)  # GCC defines this itself, and code that ASan cannot see into looks for it
    add_compile_options("$<$<CXX_COMPILER_ID:Clang>:-D__SANITIZE_ADDRESS__>")
  endif()
  # ThreadSanitizer ignores Asio's fences, which can only make it report more.
  add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>")
else()
  add_compile_options(-ffunction-sections -fdata-sections)  # so that the linker can drop and fold them
endif()

if(CMAKE_UNITY_BUILD)
  # GCC takes an included source file for a header.
  add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>")
endif()

# Debug sections are most of each program, and archives would hold every object again.
add_link_options(-Wl,--compress-debug-sections=zlib)
set(CMAKE_CXX_ARCHIVE_CREATE "<CMAKE_AR> qcT <TARGET> <OBJECTS>")

find_program(CCACHE ccache)
if(CCACHE)
  # Without these, the paths in unity files keep two checkouts from sharing anything.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
endif()
find_program(MOLD mold)
if(MOLD)
  add_link_options(-fuse-ld=mold)
endif()
