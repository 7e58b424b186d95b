curlew_add_program(curlew-server curlew_cli curlew_server curlew_sim)
install(TARGETS curlew-server)
target_include_directories(curlew-server PRIVATE ${PROJECT_SOURCE_DIR})
