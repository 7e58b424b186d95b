#!/usr/bin/env bash
# Usage: demo.sh
# Builds Curlew, runs a live cluster through the faults of scenarios/demo.toml for 90 seconds, and
# writes the report to build/demo/report.html. A detour ends the answers of one site, and the demo
# fails unless the events that its hosts record meanwhile are merged in their true order.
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
((exit_code == 0)) || exit "$exit_code"

score=$(build/bin/curlew-bench results show --results "$results" --json)
get_metric() { sed -n "s/^ *\"$1\": \([0-9]*\),\?$/\1/p" <<<"$score"; }
estimate_count=$(get_metric merged_estimate_count)
untimed_count=$(get_metric merged_untimed_count)
inversion_ns=$(get_metric max_merge_inversion_ns)
# Two estimates within the 50 us target can be out of order by twice that.
max_inversion_ns=100000
echo "Merged $(get_metric merged_stamp_count) events, $estimate_count of them from unsynchronized" \
  "hosts. The largest inversion against true time is $((inversion_ns / 1000)) us."
if ((estimate_count == 0 || untimed_count > 0 || inversion_ns > max_inversion_ns)); then
  echo "demo.sh: expected unsynchronized events, each with a time ($untimed_count have none)," \
    "and no inversion over $((max_inversion_ns / 1000)) us" >&2
  exit 1
fi
