# What the benchmarks of a running cluster share.
meridian_library(rig meridian_simulation meridian_operations meridian_client meridian_gateway meridian_archive meridian_estimation)
target_include_directories(meridian_rig PUBLIC ${PROJECT_SOURCE_DIR}/bench)
find_package(Eigen3 REQUIRED)
target_link_libraries(meridian_rig PRIVATE Eigen3::Eigen)
