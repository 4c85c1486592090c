# Simulated machines, for any test of a Node.
file(GLOB machines CONFIGURE_DEPENDS machines/*.cpp)
add_library(simulated_machines STATIC ${machines})
target_include_directories(simulated_machines PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(simulated_machines PUBLIC meridian_node)
