curlew_add_program(curlew-bench curlew_advise curlew_cli curlew_compare curlew_live curlew_reference
                   curlew_report curlew_simulate curlew_snapshot_allocator curlew_store
                   curlew_swarm curlew_tuning)
add_dependencies(curlew-bench curlew-bench-daemon curlew-bench-server)
install(TARGETS curlew-bench)
