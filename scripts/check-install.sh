#!/usr/bin/env bash
# Usage: check-install.sh
# Installs Curlew into temporary directories, from the Debian packages and from a clone of this
# repository's HEAD, and runs a live scenario and the C++, C and Python examples from each.
# It also installs the Python package with pip.
set -euo pipefail

exec "$(dirname "$0")/test.sh" --label-regex '^install$'
