add_executable(overload_bench consoles.cpp drill.cpp main.cpp rows.cpp squeeze.cpp switching.cpp)
target_link_libraries(overload_bench PRIVATE meridian_age)
add_dependencies(overload_bench meridian)
