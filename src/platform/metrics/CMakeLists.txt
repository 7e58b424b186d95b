# The package's CMake file would also require the development files of its push client.
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core prometheus-cpp-pull)
curlew_add_library(curlew_metrics curlew_udp PkgConfig::prometheus)
