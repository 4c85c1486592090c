find_package(Eigen3 REQUIRED)
meridian_library(analytics meridian_wire meridian_grid meridian_tables)
target_link_libraries(meridian_analytics PRIVATE $<BUILD_INTERFACE:Eigen3::Eigen>)
# Eigen's solvers take longer to compile than all the rest.
set_source_files_properties(modes.cpp network_fit.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
# Otherwise loops that pass over NaN aren't vectorised.
target_compile_options(meridian_analytics PRIVATE -fno-trapping-math -ftree-vectorize)
