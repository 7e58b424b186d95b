#!/usr/bin/env bash
# Usage: check-promises.sh [full|short|planted|COMMAND] [OPTION...]
# Checks the five promises from outside, under faults. See --help and docs/reference/checking.md.
# With CURLEW_BUILD_DIRECTORY set, it uses that build and neither installs nor builds.
set -euo pipefail
scripts_directory=$(realpath "$(dirname "$0")")

if [[ ! -v CURLEW_BUILD_DIRECTORY ]]; then
  "$scripts_directory/install-packages.sh" check unpacked
  "$scripts_directory/build.sh"
  cmake --build "$scripts_directory/../build" --target nic_mock suspend_mock >&2
fi
export PYTHONPATH=$scripts_directory:$scripts_directory/../tests/system
PYTHONPATH+=:$scripts_directory/../python
exec /usr/bin/python3 -B -P -m check_promises "${@:-full}"
