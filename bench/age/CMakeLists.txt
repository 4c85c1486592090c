add_library(meridian_age STATIC measurement.cpp phases.cpp report.cpp usage.cpp)
target_link_libraries(meridian_age PUBLIC meridian_rig)

add_executable(age_bench main.cpp)
target_link_libraries(age_bench PRIVATE meridian_age)
add_dependencies(age_bench meridian)
