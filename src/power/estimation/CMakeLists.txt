find_path(AMD_INCLUDE_DIR amd.h PATH_SUFFIXES suitesparse REQUIRED)
find_library(AMD_LIBRARY amd REQUIRED)
meridian_library(estimation meridian_state meridian_solver meridian_grid meridian_tables ${AMD_LIBRARY})
target_include_directories(meridian_estimation SYSTEM PRIVATE ${AMD_INCLUDE_DIR})
# None of these changes a result.
target_compile_options(meridian_estimation PRIVATE -ftree-vectorize -fno-math-errno -fno-trapping-math)
