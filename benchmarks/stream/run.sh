#!/usr/bin/env bash
# Usage: run.sh [ROLE OPTION...]
# Without arguments, measures the live stream from 4,000 sources on this machine: a backlog, live
# load, and live load while a merger is killed. It needs about 8 GB in TMPDIR, the ports 11000 to
# 15010, and the build that scripts/benchmark.sh makes. See --help for the roles on several machines.
set -euo pipefail
cd "$(dirname "$0")/../.."

export PYTHONPATH=benchmarks:tests/system
run_role=(/usr/bin/python3 -B benchmarks/stream/run_roles.py)

if (($# > 0)); then
  exec "${run_role[@]}" "$@"
else
  "${run_role[@]}" local --rate 400e6 --duration 4 --threads 4 --readers 8
  "${run_role[@]}" local --live --rate 20e6 --duration 30 --threads 8
  "${run_role[@]}" local --live --rate 20e6 --duration 30 --threads 5 --merger-count 2 --kill-after 12
fi
