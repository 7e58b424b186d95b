find_package(ZLIB REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
curlew_add_library(curlew_stamp_format PkgConfig::zstd ZLIB::ZLIB)
# libcurlew contains this code.
set_target_properties(curlew_stamp_format PROPERTIES POSITION_INDEPENDENT_CODE ON
                      CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON
                      DISABLE_PRECOMPILE_HEADERS ON)
target_compile_options(curlew_stamp_format PRIVATE -ffunction-sections)
