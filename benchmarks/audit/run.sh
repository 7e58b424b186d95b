#!/usr/bin/env bash
# Usage: run.sh
# Times audit and restamp on small and large histories, and the audit of a fleet.
# Needs the build that scripts/benchmark.sh makes, and 6 GB in TMPDIR.
set -euo pipefail
cd "$(dirname "$0")/../.."

PYTHONPATH=benchmarks:tests/system /usr/bin/python3 -B -u benchmarks/audit/measure_audit.py
