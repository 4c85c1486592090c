# What `cmake --install` and the Debian package hold.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

install(TARGETS meridian)
install(FILES packaging/completion.bash RENAME meridian
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(DIRECTORY docs DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES README.md CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(DIRECTORY scenarios monitoring examples DESTINATION ${CMAKE_INSTALL_DATADIR}/meridian USE_SOURCE_PERMISSIONS)
install(CODE "set(manual \$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_DOCDIR})
              include(${PROJECT_SOURCE_DIR}/cmake/InstallManual.cmake)")
install(DIRECTORY python/meridian DESTINATION lib/python3/dist-packages PATTERN __pycache__ EXCLUDE)
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system)
install(FILES packaging/30-meridian.conf DESTINATION lib/sysctl.d)

# The manual page is made from the program's own help, so the two can't differ.
install(CODE "execute_process(COMMAND_ERROR_IS_FATAL ANY
                COMMAND ${PROJECT_SOURCE_DIR}/packaging/write-manual $<TARGET_FILE:meridian> COMMAND gzip -9n
                OUTPUT_FILE ${PROJECT_BINARY_DIR}/meridian.1.gz)")
install(FILES ${PROJECT_BINARY_DIR}/meridian.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)

# The libraries meridian::client and meridian::alarms, with every module that they rest on.
set(pending meridian_client meridian_alarms)
set(exported)
while(pending)
  list(POP_FRONT pending library)
  if(NOT library MATCHES "^meridian_(.*)" OR library IN_LIST exported)
    continue()
  endif()
  list(APPEND exported ${library})
  set_target_properties(${library} PROPERTIES EXPORT_NAME ${CMAKE_MATCH_1})
  target_compile_features(${library} INTERFACE cxx_std_20)
  get_target_property(headers ${library} MERIDIAN_HEADERS)
  install(DIRECTORY ${headers} DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/meridian FILES_MATCHING PATTERN *.hpp)
  get_target_property(needs ${library} LINK_LIBRARIES)
  list(APPEND pending ${needs})
endwhile()
set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/meridian)
install(TARGETS ${exported} EXPORT meridian-targets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/meridian)
install(EXPORT meridian-targets NAMESPACE meridian:: DESTINATION ${package_folder})
write_basic_package_version_file(meridian-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES packaging/meridian-config.cmake cmake/Dependencies.cmake ${PROJECT_BINARY_DIR}/meridian-config-version.cmake
        DESTINATION ${package_folder})

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Meridian project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "wide-area phasor measurement and state estimation")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Turns the live frames of a grid's phasor measurement stations into one checked
grid state per timestamp, and saves every acknowledged frame on three machines.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "passwd")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "chrony | time-daemon")
# For programs that use the subscriber libraries.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "libevent-dev, libfmt-dev, libsodium-dev, libspdlog-dev, libssl-dev, \
libpugixml-dev, libzip-dev, libsuitesparse-dev, libtomlplusplus-dev, libxxhash-dev, libzstd-dev, nlohmann-json3-dev, pkg-config, python3-numpy")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst ${PROJECT_SOURCE_DIR}/packaging/prerm)
include(CPack)
