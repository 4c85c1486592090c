find_path(AMD_INCLUDE_DIR amd.h PATH_SUFFIXES suitesparse REQUIRED)
find_library(AMD_LIBRARY amd REQUIRED)

meridian_library(solver meridian_grid Threads::Threads ${AMD_LIBRARY})
target_include_directories(meridian_solver SYSTEM PRIVATE ${AMD_INCLUDE_DIR})
# Replicas on different processors must agree to the bit, so only the source may fuse a product with a sum.
target_compile_options(meridian_solver PRIVATE -ffp-contract=off -ftree-vectorize)
