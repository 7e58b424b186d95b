#!/usr/bin/env bash
# Usage: run.sh [CURLEWCTL_OF_0.5.0]
# Times the merge of one slice for several workloads, and the batch merge of 4,000
# uneven sources, alternately with the given program. Checks every event. Needs 6 GB in TMPDIR, and
# the build that scripts/benchmark.sh makes.
set -euo pipefail
old_curlewctl=${1:+$(realpath "$1")}
cd "$(dirname "$0")/../.."
programs=$PWD/build/bin

for options in "" --random-ids "--rate 5e4" "--rate 200 --events 8000000" "--sources 2" \
  "--sources 20000" "--disorder-ns 5000" "--resolution-ns 1000" "--resolution-ns 1000000" \
  "--rate 3000 --events 12000000" "--burst 0.9" "--sources 8 --hosts 1" "--threads 4" \
  "--events 800000000 --threads 16 --buffer-mib 750 --merges 1"; do
  printf '%-28s' "${options:-4,000 sources}"
  read -ra arguments <<<"$options"
  "$programs/slice_benchmark" "${arguments[@]}"
done

directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
cd "$directory"
workload=(--events 200000000)
"$programs/slice_benchmark" "${workload[@]}" --write .
merge=(merge --format npy --no-header)
"$programs/curlewctl" "${merge[@]}" ./*.stamps | "$programs/slice_benchmark" "${workload[@]}" --check
for _ in 1 2 3; do
  TIMEFORMAT='This build: %R s elapsed, %U s user, %S s system'
  time "$programs/curlewctl" "${merge[@]}" ./*.stamps >/dev/null 2>&1
  if [[ -n $old_curlewctl ]]; then
    TIMEFORMAT='0.5.0:      %R s elapsed, %U s user, %S s system'
    time "$old_curlewctl" "${merge[@]}" ./*.v2 >/dev/null 2>&1
  fi
done
