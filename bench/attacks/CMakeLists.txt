add_executable(attack_bench main.cpp outcome.cpp)
target_link_libraries(attack_bench PRIVATE meridian_rig)
add_dependencies(attack_bench meridian)
