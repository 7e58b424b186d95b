#!/usr/bin/env bash
# Usage: run.sh [--files N] [--stamps N] [--skewed]
# Times sliced and binary merges. The default of 10^9 events takes 24 GB in TMPDIR. To compare
# several machines with one, generate the files on each and give measure_slices.py their indices.
# Needs the build that scripts/benchmark.sh makes.
set -euo pipefail
cd "$(dirname "$0")/../.."

input_directory=$(mktemp -d)
trap 'rm -r "$input_directory"' EXIT
(($# > 0)) || set -- --stamps 1000000000
build/bin/stamp_file_generator "$input_directory" --no-csv "$@"
PYTHONPATH=benchmarks:tests/system /usr/bin/python3 -B benchmarks/slices/measure_slices.py \
  "$input_directory"
