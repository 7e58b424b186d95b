curlew_add_library(curlew_daemon curlew_history curlew_host curlew_nts curlew_udp spdlog::spdlog)
target_compile_definitions(curlew_daemon PRIVATE CURLEW_VERSION="${PROJECT_VERSION}")
