add_executable(grid_bench grid_bench.cpp)
target_link_libraries(grid_bench PRIVATE meridian_grid)
