#!/usr/bin/env bash
# Builds the daemon and the library of earlier releases from the Git history, in build/releases.
# tests/system/test_upgrade.py runs them.
set -euo pipefail
cd "$(dirname "$0")/.."

# The first release has the oldest readers and formats, and users upgrade from the latest one.
declare -A commits=([0.1.0]=f5e9f0d [0.5.0]=0f9d6d6)

scripts/install-packages.sh build
for version in "${!commits[@]}"; do
  directory=build/releases/$version
  mkdir -p "$directory"
  git archive "${commits[$version]}" | tar --extract --directory "$directory"
  cmake -S "$directory" -B "$directory/build" -G Ninja --log-level=WARNING >&2
  cmake --build "$directory/build" --parallel "$(nproc)" --target curlewd curlew >&2
done
