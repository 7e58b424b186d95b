#!/usr/bin/env bash
# Usage: build-releases.sh [TARGET...]
# Builds the daemon and the library of earlier releases from the Git history, in build/releases.
# tests/system/test_upgrade.py runs them, and tests/install packages the programs of 0.5.0.
# With TARGETs, which may be benchmarks, it also builds those of the latest release, and no other release.
set -euo pipefail
cd "$(dirname "$0")/.."

# The first release has the oldest readers and formats, and users upgrade from the later ones.
declare -A commits=([0.1.0]=f5e9f0d [0.5.0]=0f9d6d6 [0.6.0]=45846d3)

mapfile -t versions < <(printf '%s\n' "${!commits[@]}" | sort --version-sort)
first_version=${versions[0]}
scripts/install-packages.sh build
if (($# > 0)); then
  versions=("${versions[-1]}")
  scripts/install-packages.sh test
fi
for version in "${versions[@]}"; do
  directory=build/releases/$version
  targets=(curlewd curlew "$@")
  options=()
  if (($# > 0)); then
    options+=(-DCURLEW_BUILD_TESTS=ON)
  elif [[ $version != "$first_version" ]]; then
    targets+=(curlewctl curlew-server)
    # A unity build halves the compile time.
    options+=(-DCMAKE_UNITY_BUILD=ON -DCMAKE_UNITY_BUILD_BATCH_SIZE=0)
  fi
  mkdir -p "$directory"
  git archive "${commits[$version]}" | tar --extract --directory "$directory"
  cmake -S "$directory" -B "$directory/build" -G Ninja --log-level=WARNING "${options[@]}" >&2
  cmake --build "$directory/build" --parallel "$(nproc)" --target "${targets[@]}" >&2
done
