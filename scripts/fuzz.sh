#!/usr/bin/env bash
# Usage: fuzz.sh [--build-only] [SECONDS [NAME...]]
# Runs each tests/fuzz/NAME_fuzzer.cpp (default: all) for SECONDS (default: 10) under libFuzzer,
# ASan and UBSan. Corpora, logs and failing inputs stay in build/fuzz/runs/NAME.
set -euo pipefail
cd "$(dirname "$0")/.."

is_build_only=false
if [[ ${1:-} == --build-only ]]; then
  is_build_only=true
  shift
fi
export duration_seconds=${1:-10}
[[ $duration_seconds =~ ^[1-9][0-9]*$ ]] || {
  echo "SECONDS must be a positive integer, got $duration_seconds" >&2
  exit 2
}
names=("${@:2}")
((${#names[@]} > 0)) || mapfile -t names < <(basename -s _fuzzer.cpp tests/fuzz/*_fuzzer.cpp)

run_fuzzer() {
  local name=$1 output_directory=build/fuzz/runs/$1 seed_directories=()
  [[ -d tests/fuzz/corpus/$name ]] && seed_directories=("tests/fuzz/corpus/$name")
  mkdir -p "$output_directory/corpus"
  if ! "build/fuzz/bin/${name}_fuzzer" -max_total_time="$duration_seconds" -timeout=60 \
    -artifact_prefix="$output_directory/" "$output_directory/corpus" "${seed_directories[@]}" \
    &>"$output_directory/log"; then
    tail -n 60 "$output_directory/log" >&2
    echo "$name: failed; the input is in $output_directory" >&2
    return 1
  fi
  echo "$name: $(tail -n 1 "$output_directory/log")"
}
export -f run_fuzzer

scripts/install-packages.sh build test ci
cmake --preset fuzz >/dev/null
cmake --build build/fuzz --parallel "$(nproc)" --target "${names[@]/%/_fuzzer}" >&2
! "$is_build_only" || exit 0
# For setarch, see sanitize.sh.
# shellcheck disable=SC2016 # The inner shell expands $1.
printf '%s\n' "${names[@]}" |
  setarch --addr-no-randomize xargs -n 1 -P "$(nproc)" bash -c 'run_fuzzer "$1"' bash
