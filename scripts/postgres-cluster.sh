#!/usr/bin/env bash
# Usage: postgres-cluster.sh start|url|status --directory DIRECTORY [OPTION...]
# Runs a replicated PostgreSQL result store. See --help and docs/reference/results.md.
set -euo pipefail
scripts_directory=$(dirname "$0")

"$scripts_directory/install-packages.sh" postgres unpacked-postgres
PYTHONPATH=$scripts_directory exec /usr/bin/python3 -B -P -m postgres_cluster "$@"
