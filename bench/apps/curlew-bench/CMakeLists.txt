curlew_add_program(curlew-bench curlew_cli curlew_compare curlew_live curlew_reference curlew_report
                   curlew_simulate curlew_store curlew_swarm)
install(TARGETS curlew-bench)
