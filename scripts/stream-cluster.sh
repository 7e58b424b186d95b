#!/usr/bin/env bash
# Usage: stream-cluster.sh [--hosts N] [--mergers N] [--duration SECONDS]
# Builds Curlew, and runs a live stream on this machine: time servers, a daemon, a writer and a
# publisher for each host, mergers, nginx with TLS, and a reader, each its own process. It kills a
# merger halfway, and fails unless the reader got exactly the output of `curlewctl merge`.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh test unpacked
scripts/build.sh
PYTHONPATH=tests/system exec /usr/bin/python3 -B scripts/stream_cluster_demo.py "$@"
