meridian_library(site meridian_grid)
