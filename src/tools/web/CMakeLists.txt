meridian_library(web meridian_scans meridian_alarms meridian_switching meridian_client meridian_gateway meridian_archive meridian_changes meridian_operations)

# The console is bundled from Debian's JavaScript packages, and compiled in by pages.cpp.
find_program(ESBUILD esbuild REQUIRED)
find_path(MERIDIAN_NODE_MODULES react-dom/package.json PATHS /usr/share/nodejs REQUIRED)
set(console ${PROJECT_SOURCE_DIR}/console)
set(bundle ${CMAKE_CURRENT_BINARY_DIR}/console.js ${CMAKE_CURRENT_BINARY_DIR}/console.css)
file(GLOB_RECURSE console_sources CONFIGURE_DEPENDS ${console}/src/*)
add_custom_command(
  OUTPUT ${bundle}
  COMMAND ${CMAKE_COMMAND} -E env NODE_PATH=${MERIDIAN_NODE_MODULES} ${ESBUILD} ${console}/src/main.tsx --bundle
          --minify --target=es2020 --jsx=automatic --tsconfig=${console}/tsconfig.json --log-level=warning
          --outfile=${CMAKE_CURRENT_BINARY_DIR}/console.js
  DEPENDS ${console_sources} ${console}/tsconfig.json
  VERBATIM)
target_sources(meridian_web PRIVATE ${bundle})
set_source_files_properties(pages.cpp PROPERTIES
  OBJECT_DEPENDS "${bundle};${console}/index.html;${PROJECT_SOURCE_DIR}/docs/openapi.yaml"
  COMPILE_DEFINITIONS "MERIDIAN_SOURCE_DIR=\"${PROJECT_SOURCE_DIR}\";MERIDIAN_BUNDLE_DIR=\"${CMAKE_CURRENT_BINARY_DIR}\"")
