find_package(Eigen3 REQUIRED)
meridian_tests(estimation meridian_estimation meridian_simulation meridian_cells Eigen3::Eigen)
