#!/usr/bin/env bash
# Usage: package.sh [CMAKE_OPTION...]
# Builds the Debian packages curlew and curlew-bench in build/package, with Debian's hardening flags.
set -euo pipefail
cd "$(dirname "$0")/.."

get_build_flags() {
  DEB_BUILD_MAINT_OPTIONS='hardening=+all reproducible=-fixfilepath,-fixdebugpath' \
    dpkg-buildflags --get "$1"
}

scripts/install-packages.sh build
cmake -S . -B build/debian -G Ninja --log-level=WARNING -DCMAKE_INSTALL_PREFIX=/usr \
  -DCMAKE_INSTALL_LIBDIR=lib \
  -DCMAKE_CXX_FLAGS="$(get_build_flags CPPFLAGS) $(get_build_flags CXXFLAGS) -g0" \
  -DCMAKE_{EXE,SHARED}_LINKER_FLAGS="$(get_build_flags LDFLAGS)" "$@" >&2
cmake --build build/debian --parallel "$(nproc)" >&2
rm -f build/package/*.deb
cpack --config build/debian/CPackConfig.cmake -B build/package >&2
ls build/package/*.deb
