#!/usr/bin/env bash
# Usage: check-all.sh [SEED]
# Runs every part of the independent check at once, as root. See docs/reference/checking.md.
# With CURLEW_BUILD_DIRECTORY set, it uses that build and neither installs nor builds.
set -euo pipefail
cd "$(dirname "$0")/.."

seed=${1:-$((RANDOM * 32768 + RANDOM))}
[[ $seed =~ ^[1-9][0-9]{0,11}$ && $# -le 1 ]] || {
  echo "usage: check-all.sh [SEED], with a positive SEED of up to 12 digits" >&2
  exit 2
}
if [[ ! -v CURLEW_BUILD_DIRECTORY ]]; then
  scripts/install-packages.sh check test unpacked
  scripts/build.sh -DCURLEW_BUILD_TESTS=ON
  export CURLEW_BUILD_DIRECTORY=$PWD/build
fi
log_directory=$(mktemp -d -t curlew-check-all-XXXXXX)
echo "Seed $seed. The logs are in $log_directory."

declare -A process_ids
start_part() {
  local name=$1
  shift
  "$@" >"$log_directory/$name.log" 2>&1 &
  process_ids[$name]=$!
}

start_part promises scripts/check-promises.sh full --seed "$seed"
start_part planted scripts/check-promises.sh planted --seed "$seed"
start_part stores /usr/bin/python3 -B tests/system/store_faults.py run \
  "$log_directory/stores.jsonl" --seed "$seed" --episodes 5 --pairs
start_part stream-planted scripts/check-stream.sh --seed "$seed" --duration 15 --plant
start_part stream-power-loss scripts/check-stream.sh --seed "$seed" --duration 120 --power-loss
for value in false true quiet_direction; do
  options=(--pairs --duration 30 --route-floors "$value")
  start_part "stream-$value" scripts/check-stream.sh --seed "$((seed += 1))" "${options[@]}"
  start_part "stream-$value-host-disk" scripts/check-stream.sh --seed "$((seed += 1))" \
    "${options[@]}" --host-disk
done

exit_code=0
for name in $(printf '%s\n' "${!process_ids[@]}" | sort); do
  outcome=passed
  wait "${process_ids[$name]}" || outcome=FAILED exit_code=1
  echo "$name: $outcome"
  grep -E 'required pairs|VIOLATION|MISS|Missed|ERROR' "$log_directory/$name.log" | cut -c -200 || true
done
exit "$exit_code"
