pkg_check_modules(DEFLATE REQUIRED IMPORTED_TARGET GLOBAL libdeflate)
curlew_add_library(curlew_common fmt::fmt tl::expected tomlplusplus::tomlplusplus PkgConfig::DEFLATE)
