meridian_library(archive meridian_node meridian_wire PkgConfig::zstd PkgConfig::xxhash)
