add_executable(scan_bench scan_bench.cpp)
target_link_libraries(scan_bench PRIVATE meridian_scan)
