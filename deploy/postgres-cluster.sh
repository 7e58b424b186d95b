#!/usr/bin/env bash
# Usage: postgres-cluster.sh start|url|status --directory DIRECTORY [OPTION...]
# Runs a replicated PostgreSQL result store. See --help and bench/docs/results.md.
set -euo pipefail
deploy_directory=$(dirname "$(readlink -f "$0")")

"$deploy_directory/../scripts/install-packages.sh" postgres unpacked-postgres
PYTHONPATH=$deploy_directory exec /usr/bin/python3 -B -P -m postgres_cluster "$@"
