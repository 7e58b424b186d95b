curlew_add_library(curlew_daemon curlew_audit curlew_host curlew_udp spdlog::spdlog)
