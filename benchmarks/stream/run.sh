#!/usr/bin/env bash
# Usage: run.sh [ROLE OPTION...]
# Without arguments, measures the live stream from 4,000 sources on this machine: a backlog, one
# slice at 8 billion events a second, two and eight mergers, a host's absence, live load, and the
# same while a merger is killed. It needs 32 cores, about 40 GB in TMPDIR, the ports 11000 to 15020,
# and the build that scripts/benchmark.sh makes. See --help for the roles on several machines.
set -euo pipefail
cd "$(dirname "$0")/../.."

export PYTHONPATH=benchmarks:tests/system
run_role=(/usr/bin/python3 -B benchmarks/stream/run_roles.py)

if (($# > 0)); then
  exec "${run_role[@]}" "$@"
else
  "${run_role[@]}" local --rate 400e6 --duration 4 --threads 4 --readers 8
  "${run_role[@]}" local --rate 8e9 --duration 0.1 --slice-length 0.1 --threads 16 --lead 40 \
    --workers 12 --pin
  backlog=(--source-count 1000 --rate 700e6 --duration 8 --slice-length 0.1 --threads 2 --lead 60
    --workers 12 --readers 12 --generator-threads 16 --pin)
  "${run_role[@]}" local "${backlog[@]}" --merger-count 2
  "${run_role[@]}" local "${backlog[@]}" --merger-count 8 --slow-merger 3
  "${run_role[@]}" local --rate 40e6 --duration 30 --threads 6 --lead 40 --away-for 20 --readers 8
  "${run_role[@]}" local --live --rate 20e6 --duration 30 --threads 8
  "${run_role[@]}" local --rate 68e6 --duration 30 --threads 4 --lead 40 --merger-count 2 --pin \
    --kill-after 12 --readers 10
fi
