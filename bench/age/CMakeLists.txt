add_executable(age_bench main.cpp report.cpp usage.cpp)
target_link_libraries(age_bench PRIVATE meridian_rig)
add_dependencies(age_bench meridian)
