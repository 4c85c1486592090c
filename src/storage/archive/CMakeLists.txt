meridian_library(archive meridian_client meridian_node meridian_frames meridian_tables PkgConfig::zstd PkgConfig::xxhash)
