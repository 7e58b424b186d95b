find_package(ZLIB REQUIRED)
curlew_add_library(curlew_common fmt::fmt tl::expected tomlplusplus::tomlplusplus ZLIB::ZLIB)
