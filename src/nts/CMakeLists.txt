find_package(OpenSSL 3 REQUIRED GLOBAL COMPONENTS SSL)
# The AES-SIV of OpenSSL 3.0 fails on an empty plaintext, which every request has.
pkg_check_modules(nettle REQUIRED IMPORTED_TARGET GLOBAL nettle>=3.6)
curlew_add_library(curlew_nts curlew_ntp curlew_udp OpenSSL::SSL PkgConfig::nettle)
