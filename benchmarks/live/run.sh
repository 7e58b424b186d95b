#!/usr/bin/env bash
# Usage: run.sh
# Compares the live bench's median bound with that of simulate. A busy machine widens the live one.
# Needs the build that scripts/build.sh makes.
set -euo pipefail
cd "$(dirname "$0")/../.."

PYTHONPATH=benchmarks:tests/system /usr/bin/python3 -B -u benchmarks/live/compare_with_simulate.py
