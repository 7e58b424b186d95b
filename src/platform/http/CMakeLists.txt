find_package(CURL REQUIRED GLOBAL)
find_package(OpenSSL 3 REQUIRED GLOBAL COMPONENTS SSL)
curlew_add_library(curlew_http curlew_udp CURL::libcurl OpenSSL::SSL)
