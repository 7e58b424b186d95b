#!/usr/bin/env bash
# Usage: check-bindings.sh [PYTEST_OPTION...]
# Builds the Rust and Java bindings against an installed copy of the build, tests them against a
# daemon, and prints the cost of each call.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build test bindings
scripts/build.sh
CURLEW_BUILD_DIRECTORY=$PWD/build PYTHONPATH=tests/system \
  exec /usr/bin/python3 -B -m pytest -q -s -p no:cacheprovider tests/install/test_bindings.py "$@"
