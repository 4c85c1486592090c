# find_package(meridian) gives meridian::client, the subscriber library.
include(${CMAKE_CURRENT_LIST_DIR}/Dependencies.cmake)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(libevent REQUIRED IMPORTED_TARGET libevent_core libevent_extra libevent_openssl)
include(${CMAKE_CURRENT_LIST_DIR}/meridian-targets.cmake)
