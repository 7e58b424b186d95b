# The package's CMake file would also require the development files of its push client.
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
# Debian builds the HTTP server of prometheus-cpp without IPv6.
pkg_check_modules(microhttpd REQUIRED IMPORTED_TARGET GLOBAL libmicrohttpd)
curlew_add_library(curlew_metrics curlew_udp PkgConfig::prometheus PkgConfig::microhttpd)
