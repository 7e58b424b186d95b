#!/usr/bin/env bash
# Usage: run.sh [queries|replay|stream|publish|searches|advise|results]...
# Times the remaining commands on small and large inputs, and the Python binding.
# Needs the build that scripts/benchmark.sh makes, and 2 GB in TMPDIR.
set -euo pipefail
cd "$(dirname "$0")/../.."

PYTHONPATH=benchmarks:python:tests/system /usr/bin/python3 -B -u benchmarks/commands/measure_commands.py "$@"
