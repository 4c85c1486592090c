add_executable(archive_bench main.cpp local_site.cpp compression.cpp past.cpp queries.cpp store_rate.cpp)
target_include_directories(archive_bench PRIVATE ${PROJECT_SOURCE_DIR}/bench ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(archive_bench PRIVATE meridian_store meridian_operations meridian_simulation)
add_dependencies(archive_bench meridian)
