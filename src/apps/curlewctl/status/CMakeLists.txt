curlew_add_library(curlew_status curlew_advice curlew_daemon curlew_fleet curlew_metrics
                   nlohmann_json::nlohmann_json)
