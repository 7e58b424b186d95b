#!/usr/bin/env bash
# Usage: run.sh [--hosts COUNT] [simulate|scale|audit|convert]...
# Compares this build with the previous release, which it builds from the Git history.
# Needs the build that scripts/benchmark.sh makes, and 16 GB of memory for "scale".
set -euo pipefail
cd "$(dirname "$0")/../.."

scripts/build-releases.sh curlew-bench curlewctl history_generator packet_timestamp_benchmark
PYTHONPATH=benchmarks:tests/system /usr/bin/python3 -B -u benchmarks/release/compare_release.py "$@"
