curlew_add_library(curlew_server curlew_client curlew_ntp curlew_udp Threads::Threads)
