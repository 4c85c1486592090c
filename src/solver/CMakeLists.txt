meridian_library(solver meridian_grid)
# Replicas on different processors must agree to the bit, so only the source may fuse a product with a sum.
# Wide vectors are only passed between functions for one instruction set, so their calling convention is no matter.
target_compile_options(meridian_solver PRIVATE -ffp-contract=off -ftree-vectorize -Wno-psabi)
if(MERIDIAN_SANITIZE OR MERIDIAN_FUZZ)
  # Checks on each temporary and pointer of the unrolled kernels take minutes to compile. Bounds are still checked,
  # but a large array ends at its last huge page.
  set_source_files_properties(equations.cpp factor.cpp PROPERTIES COMPILE_OPTIONS
    "-fno-sanitize-address-use-after-scope;-fno-sanitize=null,alignment,pointer-overflow,object-size,vptr")
endif()
