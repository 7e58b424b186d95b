#!/usr/bin/env bash
# Usage: run.sh [--duration DURATION]
# Measures StampWriter's files, and its behaviour during a disk stall and when it is killed.
# Needs the build that scripts/benchmark.sh makes.
set -euo pipefail
cd "$(dirname "$0")/../.."

output_directory=$(mktemp -d)
trap 'rm -r "$output_directory"' EXIT
build/bin/writer_benchmark "$output_directory" "$@"

echo -n "Python append_stamp: "
OUTPUT_DIRECTORY=$output_directory PYTHONPATH=python /usr/bin/python3 -B -m timeit -n 1000000 -r 1 \
  -s 'import curlew, os; stamp = curlew.Stamp(5, 4, 6)' \
  -s 'writer = curlew.StampWriter(os.environ["OUTPUT_DIRECTORY"] + "/python.stamps")' \
  'writer.append_stamp(stamp, 1)'
