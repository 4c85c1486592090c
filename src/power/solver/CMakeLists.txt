meridian_library(solver meridian_grid)
# Its kernels are tuned as separate units.
set_target_properties(meridian_solver PROPERTIES UNITY_BUILD OFF)
# Replicas on different processors must agree to the bit, so only the source may fuse a product with a sum.
# Wide vectors are only passed between functions for one instruction set, so their calling convention is no matter.
target_compile_options(meridian_solver PRIVATE -ffp-contract=off -ftree-vectorize -Wno-psabi)
if(MERIDIAN_SANITIZE OR MERIDIAN_FUZZ)
  target_compile_definitions(meridian_solver PRIVATE MERIDIAN_SANITIZED)
endif()
