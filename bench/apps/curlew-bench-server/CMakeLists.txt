curlew_add_program(curlew-bench-server curlew_cli curlew_emulation curlew_sim)
install(TARGETS curlew-bench-server)
