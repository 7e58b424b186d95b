find_package(CURL REQUIRED GLOBAL)
curlew_add_library(curlew_http curlew_platform CURL::libcurl)
