curlew_add_library(curlew_monitoring curlew_host curlew_daemon curlew_udp
                   nlohmann_json::nlohmann_json curlew_metrics)
