find_package(PkgConfig REQUIRED)
pkg_check_modules(DECOMPRESSORS REQUIRED IMPORTED_TARGET GLOBAL zlib libzstd liblz4 liblzma)
find_package(BZip2 REQUIRED)
curlew_add_library(curlew_stream curlew_audit curlew_client curlew_platform curlew_stamp_writer
                   curlew_tbb
                   PkgConfig::DECOMPRESSORS BZip2::BZip2 nlohmann_json::nlohmann_json)
