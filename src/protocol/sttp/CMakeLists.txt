pkg_check_modules(sttp_formats REQUIRED pugixml zlib)
meridian_library(sttp meridian_c37118 meridian_tables ${sttp_formats_LINK_LIBRARIES})
