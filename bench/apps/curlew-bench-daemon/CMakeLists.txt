curlew_add_program(curlew-bench-daemon curlew_cli curlew_emulation)
install(TARGETS curlew-bench-daemon)
