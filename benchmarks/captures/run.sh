#!/usr/bin/env bash
# Usage: run.sh [--files N] [--packets N]
# Compares curlewctl merge with mergecap. The default inputs and one output take 5 GB in TMPDIR.
# Needs the build that scripts/benchmark.sh makes.
set -euo pipefail
cd "$(dirname "$0")/../.."

PYTHONPATH=benchmarks:tests/system /usr/bin/python3 -B benchmarks/captures/compare_with_mergecap.py "$@"
