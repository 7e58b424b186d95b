#!/usr/bin/env bash
# Usage: run.sh [HOST_COUNT [SEED [THREAD_COUNT]]]
# Compares the ways to give a site near sources, in the simulator. Needs the build that
# scripts/build.sh makes.
set -euo pipefail
cd "$(dirname "$0")/../.."

PYTHONPATH=benchmarks:tests/system /usr/bin/python3 -B -u \
  benchmarks/near_sources/compare_near_sources.py "$@"
