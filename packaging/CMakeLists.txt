include(CMakePackageConfigHelpers)

set(cmake_package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/Curlew)
set(data_directory ${CMAKE_INSTALL_DATADIR}/curlew)
set(documentation_directory ${CMAKE_INSTALL_DATADIR}/doc/curlew)

install(TARGETS curlew EXPORT curlew_targets)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/curlew TYPE INCLUDE)

# The Python package finds its library through a relative link, which is valid under any prefix.
set(python_directory lib/python3/dist-packages)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/python/curlew DESTINATION ${python_directory}
        PATTERN __pycache__ EXCLUDE)
file(RELATIVE_PATH python_to_library ${CMAKE_INSTALL_PREFIX}/${python_directory}/curlew
     ${CMAKE_INSTALL_FULL_LIBDIR}/libcurlew.so.1)
file(CREATE_LINK ${python_to_library} ${CMAKE_CURRENT_BINARY_DIR}/libcurlew.so.1 SYMBOLIC)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/libcurlew.so.1 DESTINATION ${python_directory}/curlew)

# Only /usr has that directory on Python's path. /usr/local, ~/.local and virtual environments get
# a path file, which the Debian packages omit.
find_package(Python3 3.11 QUIET COMPONENTS Interpreter)
set(python_versions 3.11)
if(Python3_FOUND)
  list(APPEND python_versions ${Python3_VERSION_MAJOR}.${Python3_VERSION_MINOR})
endif()
file(CONFIGURE OUTPUT curlew.pth CONTENT "../../../${python_directory}\n")
foreach(version IN LISTS python_versions)
  foreach(name dist-packages site-packages)
    install(FILES ${CMAKE_CURRENT_BINARY_DIR}/curlew.pth DESTINATION lib/python${version}/${name}
            COMPONENT python_path)
  endforeach()
endforeach()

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
foreach(unit curlewd curlew-metrics curlew-publish curlew-relay curlew-server curlew-stream
                     curlew-wait-sync)
  configure_file(systemd/${unit}.service.in ${unit}.service @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${unit}.service DESTINATION lib/systemd/system)
endforeach()
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME curlew.conf)
install(FILES systemd/udev.rules DESTINATION lib/udev/rules.d RENAME 60-curlew.rules)

function(curlew_install_compressed source destination component)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/compressed/${destination})
  cmake_path(GET output PARENT_PATH output_directory)
  cmake_path(GET destination PARENT_PATH destination_directory)
  file(MAKE_DIRECTORY ${output_directory})
  execute_process(COMMAND gzip -9n INPUT_FILE ${source} OUTPUT_FILE ${output}
                  COMMAND_ERROR_IS_FATAL ANY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  install(FILES ${output} DESTINATION ${destination_directory} COMPONENT ${component})
endfunction()

file(GLOB manual_pages CONFIGURE_DEPENDS man/*)
foreach(page IN LISTS manual_pages)
  cmake_path(GET page FILENAME name)
  string(REGEX MATCH ".$" section ${name})
  set(component product)
  if(name MATCHES "^curlew-bench")
    set(component bench)
  endif()
  curlew_install_compressed(${page} ${CMAKE_INSTALL_MANDIR}/man${section}/${name}.gz ${component})
endforeach()
set(changelog ${PROJECT_SOURCE_DIR}/CHANGELOG.md)
curlew_install_compressed(${changelog} ${documentation_directory}/changelog.gz product)
curlew_install_compressed(${changelog} ${documentation_directory}-bench/changelog.gz bench)
install(FILES curlewd.toml prometheus/alerts.yml prometheus/inhibit.yml grafana/dashboard.json
        DESTINATION ${data_directory})
install(DIRECTORY nginx DESTINATION ${data_directory})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/scenarios DESTINATION ${data_directory} COMPONENT bench)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/bench/docs/ DESTINATION ${documentation_directory}-bench
        COMPONENT bench)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ ${PROJECT_SOURCE_DIR}/examples
        DESTINATION ${documentation_directory})

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME curlew)
set(CPACK_PACKAGE_CONTACT "Curlew project <curlew@example.org>" CACHE STRING "Package maintainer")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/package)
set(CPACK_STRIP_FILES ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS_POLICY ">=")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_ALL product bench)

set(CPACK_DEBIAN_PRODUCT_PACKAGE_NAME curlew)
set(CPACK_DEBIAN_PRODUCT_DESCRIPTION
    "Curlew gives applications monotonic timestamps with a worst-case error bound.
It polls NTP servers and never sets the system clock.")
set(CPACK_DEBIAN_PRODUCT_PACKAGE_DEPENDS "python3 (>= 3.11), systemd | systemd-standalone-sysusers")
# Releases before 0.6.0 did not need it. dpkg then replaces no file until it is installed.
set(CPACK_DEBIAN_PRODUCT_PACKAGE_PREDEPENDS libcurl4)
# NTS uses the system's store unless nts_trusted_certificates is set.
set(CPACK_DEBIAN_PRODUCT_PACKAGE_RECOMMENDS ca-certificates)
file(GLOB CPACK_DEBIAN_PRODUCT_PACKAGE_CONTROL_EXTRA CONFIGURE_DEPENDS debian/*)
set(check_program ${CMAKE_CURRENT_BINARY_DIR}/check-config)
list(APPEND CPACK_DEBIAN_PRODUCT_PACKAGE_CONTROL_EXTRA ${check_program})

set(CPACK_DEBIAN_BENCH_DESCRIPTION
    "curlew-bench scores Curlew against ground truth, with simulated or real
daemons under network, server and disk faults.")
set(CPACK_DEBIAN_BENCH_PACKAGE_DEPENDS "curlew (= ${PROJECT_VERSION})")
set(CPACK_DEBIAN_BENCH_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/preinst ${check_program})
# Before 0.2.0, the package curlew had the bench's files.
set(CPACK_DEBIAN_BENCH_PACKAGE_BREAKS "curlew (<< 0.2.0)")
set(CPACK_DEBIAN_BENCH_PACKAGE_REPLACES "curlew (<< 0.2.0)")
include(CPack)
