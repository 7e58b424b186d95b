#!/usr/bin/env bash
# Usage: run.sh [OPTION...] [CASE...]
# Scores curlewd and chronyd across real kernel queues that TCP flows fill. See --help.
# Needs the build that scripts/test.sh makes. It changes only network namespaces that it creates.
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")

# The PID namespace ends every process of the benchmark when this one ends.
PYTHONPATH=$root/benchmarks:$root/python:$root/scripts:$root/tests/system exec \
  unshare --map-root-user --net --pid --kill-child --mount-proc \
  /usr/bin/python3 -B "$root/benchmarks/kernel_network/compare_on_kernel_network.py" "$@"
