#!/usr/bin/env bash
# Usage: search-bound.sh [search|check|minimize|trace|classify] [OPTION...]
# Searches random traces for violations of the bound. See --help and docs/reference/checking.md.
# It needs python3-numpy, and a build in CURLEW_BUILD_DIRECTORY (default: build).
set -euo pipefail
PYTHONPATH=$(realpath "$(dirname "$0")")
export PYTHONPATH OPENBLAS_NUM_THREADS=1
exec /usr/bin/python3 -B -P -m search_bound "${@:-search}"
