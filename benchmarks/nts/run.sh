#!/usr/bin/env bash
# Usage: run.sh [--hosts N] [--duration SECONDS]
# Compares the bound and the CPU time of curlewd and chronyd with and without NTS, on an idle network.
# Needs the build that scripts/test.sh makes. It changes only network namespaces that it creates.
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")

export PYTHONPATH=$root/benchmarks:$root/benchmarks/kernel_network:$root/python:$root/tests/system
# The PID namespace ends every process of the benchmark when this one ends.
exec unshare --map-root-user --net --pid --kill-child --mount-proc \
  /usr/bin/python3 -B "$root/benchmarks/nts/compare_with_plain_ntp.py" "$@"
