#!/usr/bin/env bash
# Usage: run.sh
# Measures how soon curlewctl fleet names live faults, and how long it takes on large fleets.
# Needs the build that scripts/benchmark.sh makes, 8 GB of memory and about 10 minutes.
set -euo pipefail
cd "$(dirname "$0")/../.."

export PYTHONPATH=benchmarks:tests/system
/usr/bin/python3 -B -u benchmarks/fleet/live_incidents.py --noisy
/usr/bin/python3 -B -u benchmarks/fleet/query_time.py
