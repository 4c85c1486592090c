find_package(Eigen3 REQUIRED)
meridian_tests(solver meridian_solver Eigen3::Eigen)
