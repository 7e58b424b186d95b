find_package(ZLIB REQUIRED)
curlew_add_library(curlew_stream curlew_audit curlew_client curlew_platform curlew_tbb ZLIB::ZLIB
                   nlohmann_json::nlohmann_json)
