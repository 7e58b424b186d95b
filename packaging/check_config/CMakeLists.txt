# The packages' preinst runs this program before dpkg has unpacked any other. It needs only libraries
# that the installed curlewd also needs.
curlew_add_program(check-config curlew_cli curlew_daemon)
target_sources(check-config PRIVATE ${PROJECT_SOURCE_DIR}/src/apps/curlewd/daemon_options.cpp)
target_link_options(check-config PRIVATE LINKER:--gc-sections,--strip-all)
set_target_properties(check-config PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/packaging)
