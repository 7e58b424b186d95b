curlew_add_program(curlewctl curlew_audit curlew_cli curlew_daemon curlew_host curlew_monitoring
                   curlew_stream TBB::tbb)
install(TARGETS curlewctl)
