#!/usr/bin/env bash
# Usage: check-stream.sh [--seed N] [--duration SECONDS] [OPTION...]
# Checks the live stream from outside, under faults. See --help and docs/reference/checking.md.
# With CURLEW_BUILD_DIRECTORY set, it uses that build and neither installs nor builds.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ ! -v CURLEW_BUILD_DIRECTORY ]]; then
  scripts/install-packages.sh test unpacked
  scripts/build.sh
fi
LD_LIBRARY_PATH=$(realpath "${CURLEW_BUILD_DIRECTORY:-build}")/lib
export LD_LIBRARY_PATH
PYTHONPATH=$PWD/scripts:$PWD/tests/system:$PWD/python exec /usr/bin/python3 -B -m check_stream "$@"
