#!/usr/bin/env bash
# Usage: build.sh [CMAKE_OPTION...]
# Installs missing packages and makes a release build in build/bin and build/lib. A new build directory
# is a unity build, which halves the time; -DCMAKE_UNITY_BUILD=OFF makes rebuilds after an edit faster.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build
[[ -f build/CMakeCache.txt ]] || set -- -DCMAKE_UNITY_BUILD=ON -DCMAKE_UNITY_BUILD_BATCH_SIZE=0 "$@"
cmake -S . -B build -G Ninja --log-level=WARNING "$@" >&2
cmake --build build --parallel "$(nproc)" >&2
