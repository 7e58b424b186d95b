curlew_add_program(curlewctl curlew_audit curlew_cli curlew_daemon curlew_fleet_query
                   curlew_host curlew_merger curlew_status
                   curlew_stamp_source curlew_stream curlew_survey curlew_tbb)
install(TARGETS curlewctl)
