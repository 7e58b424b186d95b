#!/usr/bin/env bash
# Usage: demo.sh
# Builds Curlew, runs a live cluster through the faults of scenarios/demo.toml for 90 seconds, and
# writes the report to build/demo/report.html.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh

# 16 hosts for each core keep the 6-hour warmup to a few seconds. Each host is allowed 16 MB.
core_limit=$((16 * $(nproc)))
memory_limit=$(awk '$1 == "MemAvailable:" { print int($2 / 16000) + 1 }' /proc/meminfo)
host_count=$(printf '%s\n' "$core_limit" "$memory_limit" 1000 | sort -n | sed -n 1p)

output_directory=build/demo
rm -rf "$output_directory"
mkdir -p "$output_directory"
results=$output_directory/results.db

exit_code=0
build/bin/curlew-bench live scenarios/demo.toml --hosts "$host_count" --results "$results" ||
  exit_code=$?
# Exit code 1 means that a promise broke, which the report shows.
((exit_code > 1)) ||
  build/bin/curlew-bench report --results "$results" --output "$output_directory/report.html"
exit "$exit_code"
