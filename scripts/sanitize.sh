#!/usr/bin/env bash
# Usage: sanitize.sh [--build-only]
# Runs the C++ tests under ASan and UBSan, and those of the multithreaded code under TSan.
set -euo pipefail
cd "$(dirname "$0")/.."

mode=${1:-}
[[ $mode =~ ^(--build-only)?$ ]] || {
  echo "The only option is --build-only, got $mode" >&2
  exit 2
}

# Builds the test programs in the remaining arguments with the CMake preset `preset`, and runs them.
run_sanitized_tests() {
  local preset=$1
  shift
  cmake --preset "$preset" >/dev/null
  cmake --build "build/$preset" --parallel "$(nproc)" --target "$@"
  [[ $mode != --build-only ]] || return 0
  # The sanitizers of LLVM 16 crash at start under the address randomization of newer kernels.
  setarch --addr-no-randomize ctest --test-dir "build/$preset" --parallel "$(nproc)" \
    --output-on-failure --no-tests=error --label-regex "^($(IFS='|' && echo "$*"))$"
}

scripts/install-packages.sh build test ci
mapfile -t all_tests < <(grep -rhoP --include=CMakeLists.txt 'curlew_add_test\(\K\w+' tests)
run_sanitized_tests sanitize-address "${all_tests[@]}"
# stream_test is left out: TSan cannot see the synchronization inside Debian's libtbb.
run_sanitized_tests sanitize-thread client_test daemon_test server_test simulate_test stamp_writer_test store_test
