#!/usr/bin/env bash
# Usage: run.sh
# Checks the converted kernel timestamps of a million UDP packets to a busy receiver.
# On a disposable machine, run disturb_system_clock.py meanwhile to add steps and slews.
set -euo pipefail
cd "$(dirname "$0")/../.."

build/bin/packet_timestamp_benchmark
build/bin/packet_timestamp_benchmark --max-slew-ppm 10
