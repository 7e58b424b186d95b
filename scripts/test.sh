#!/usr/bin/env bash
# Usage: test.sh [CTEST_OPTION...]
# Installs missing packages, builds, and runs the tests.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build test check postgres unpacked unpacked-postgres
scripts/build.sh -DCURLEW_BUILD_TESTS=ON

run_tests() {
  ctest --test-dir build --parallel "$(nproc)" --output-on-failure --no-tests=error "$@"
}

if (($# > 0)); then
  run_tests "$@"
else
  status=0
  run_tests --label-exclude real_time || status=$?
  run_tests --label-regex real_time
  exit "$status"
fi
