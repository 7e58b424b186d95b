curlew_add_program(curlew-server curlew_cli curlew_server curlew_metrics)
target_compile_definitions(curlew-server PRIVATE CURLEW_VERSION="${PROJECT_VERSION}")
install(TARGETS curlew-server)
