curlew_add_program(live_exporters curlew_emulation curlew_status)
set_target_properties(live_exporters PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                      ${PROJECT_BINARY_DIR}/test-bin)
