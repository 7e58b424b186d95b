include(CMakePackageConfigHelpers)

set(cmake_package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/Curlew)
set(data_directory ${CMAKE_INSTALL_DATADIR}/curlew)
set(documentation_directory ${CMAKE_INSTALL_DATADIR}/doc/curlew)

install(TARGETS curlew EXPORT curlew_targets)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/curlew TYPE INCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/python/curlew DESTINATION lib/python3/dist-packages
        PATTERN __pycache__ EXCLUDE)

install(EXPORT curlew_targets NAMESPACE Curlew:: FILE CurlewTargets.cmake
        DESTINATION ${cmake_package_directory})
write_basic_package_version_file(CurlewConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES CurlewConfig.cmake ${CMAKE_CURRENT_BINARY_DIR}/CurlewConfigVersion.cmake
        DESTINATION ${cmake_package_directory})

# Paths relative to the .pc file keep it valid under any prefix.
file(RELATIVE_PATH pkgconfig_to_include_directory ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(curlew.pc.in curlew.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/curlew.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

# Every unit includes the same sandbox.
file(READ systemd/sandbox.conf sandbox)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS systemd/sandbox.conf)
foreach(unit curlewd curlew-metrics curlew-server curlew-wait-sync)
  configure_file(systemd/${unit}.service.in ${unit}.service @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${unit}.service DESTINATION lib/systemd/system)
endforeach()
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME curlew.conf)

install(FILES man/curlewctl.1 man/curlew-bench.1 DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES man/curlewd.toml.5 DESTINATION ${CMAKE_INSTALL_MANDIR}/man5)
install(FILES man/curlewd.8 man/curlew-server.8 DESTINATION ${CMAKE_INSTALL_MANDIR}/man8)
install(FILES curlewd.toml prometheus/alerts.yml DESTINATION ${data_directory})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/scenarios DESTINATION ${data_directory})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ ${PROJECT_SOURCE_DIR}/examples
        DESTINATION ${documentation_directory})

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME curlew)
set(CPACK_PACKAGE_CONTACT "Curlew project")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/package)
set(CPACK_STRIP_FILES ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Curlew gives applications monotonic timestamps with a worst-case error bound.
It polls NTP servers and never sets the system clock.")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS python3)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
include(CPack)
