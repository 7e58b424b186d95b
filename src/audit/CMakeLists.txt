find_path(MUSTACHE_INCLUDE_DIRECTORY kainjow/mustache.hpp REQUIRED)
curlew_add_library(curlew_audit curlew_host curlew_platform nlohmann_json::nlohmann_json TBB::tbb)
target_include_directories(curlew_audit SYSTEM PRIVATE ${MUSTACHE_INCLUDE_DIRECTORY})
