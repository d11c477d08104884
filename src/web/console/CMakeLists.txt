fabric_library(console fabric_api fabric_mesh fabric_runtime Boost::json)

find_program(ESBUILD esbuild REQUIRED)
find_path(NODE_PACKAGES react-dom/client.js PATHS /usr/share/nodejs REQUIRED)
set(pages ${PROJECT_SOURCE_DIR}/console)
set(bundle ${CMAKE_CURRENT_BINARY_DIR}/console.js ${CMAKE_CURRENT_BINARY_DIR}/console.css)
file(GLOB_RECURSE inputs CONFIGURE_DEPENDS ${pages}/src/*)
add_custom_command(
  OUTPUT ${bundle}
  COMMAND ${CMAKE_COMMAND} -E env NODE_PATH=${NODE_PACKAGES}
          ${ESBUILD} ${pages}/src/main.tsx --bundle --minify --jsx=automatic --target=es2021 --log-level=warning
          --outfile=${CMAKE_CURRENT_BINARY_DIR}/console.js
  DEPENDS ${inputs})
set_source_files_properties(files.cpp PROPERTIES
  COMPILE_DEFINITIONS "PAGES=\"${pages}\";BUNDLE=\"${CMAKE_CURRENT_BINARY_DIR}\""
  OBJECT_DEPENDS "${bundle};${pages}/index.html;${pages}/icon.svg")
