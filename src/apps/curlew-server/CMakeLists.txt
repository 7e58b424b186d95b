curlew_add_program(curlew-server curlew_cli curlew_server)
install(TARGETS curlew-server)
