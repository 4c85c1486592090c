meridian_tests(grid meridian_grid)
