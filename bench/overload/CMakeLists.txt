add_library(stalling_disk MODULE stalling_disk.cpp)
set_target_properties(stalling_disk PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

add_executable(overload_bench consoles.cpp drill.cpp failures.cpp main.cpp rows.cpp squeeze.cpp switching.cpp)
target_link_libraries(overload_bench PRIVATE meridian_age)
add_dependencies(overload_bench meridian stalling_disk)
