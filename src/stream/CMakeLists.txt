curlew_add_library(curlew_stream curlew_client curlew_platform TBB::tbb
                   nlohmann_json::nlohmann_json)
