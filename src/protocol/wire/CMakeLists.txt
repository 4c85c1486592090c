meridian_library(wire meridian_state PkgConfig::sodium)
# So that their loops are vectorised.
set_source_files_properties(bus_columns.cpp chunk_code.cpp differences.cpp tap_code.cpp
  PROPERTIES COMPILE_OPTIONS "-O3;-fno-math-errno;-fno-trapping-math")
