meridian_library(grid meridian_base)
