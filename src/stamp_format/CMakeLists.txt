find_package(ZLIB REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
curlew_add_library(curlew_stamp_format PkgConfig::zstd ZLIB::ZLIB)
curlew_set_shared_library_options(curlew_stamp_format)
