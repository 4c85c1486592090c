# The files of scenarios/ are compiled in, so that an installed program knows them by name.
file(GLOB scenarios CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/scenarios/*.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${scenarios})
foreach(scenario IN LISTS scenarios)
  get_filename_component(name ${scenario} NAME_WE)
  file(READ ${scenario} text)
  string(APPEND entries "{\"${name}\", R\"toml(${text})toml\"},\n")
endforeach()
file(CONFIGURE OUTPUT shipped_scenarios.inc CONTENT "@entries@" @ONLY)

find_package(tomlplusplus REQUIRED)
meridian_library(simulation meridian_estimation meridian_devices meridian_station meridian_concentrator meridian_changes
                 meridian_switching meridian_scans)
target_include_directories(meridian_simulation SYSTEM PRIVATE ${KLU_INCLUDE_DIR} ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(meridian_simulation PRIVATE tomlplusplus::tomlplusplus)
