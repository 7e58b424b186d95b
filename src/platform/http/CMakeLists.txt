find_package(OpenSSL 3 REQUIRED GLOBAL COMPONENTS SSL)
curlew_add_library(curlew_http curlew_udp OpenSSL::SSL)
