#!/usr/bin/env bash
# Usage: run.sh [TRACE_COUNT [FIRST_SEED]]
# Measures the coverage of route_floors = true while a queue hides the oscillator's drift. Needs the
# build that scripts/build.sh makes.
set -euo pipefail
cd "$(dirname "$0")/../.."

PYTHONPATH=benchmarks:scripts:tests/system /usr/bin/python3 -B -u \
  benchmarks/hidden_drift/measure_hidden_drift.py "$@"
