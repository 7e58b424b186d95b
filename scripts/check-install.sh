#!/usr/bin/env bash
# Usage: check-install.sh
# Installs Curlew into temporary directories, from the Debian packages and from a clone of this
# repository's HEAD, and runs a live scenario and the C++, C and Python examples from each.
# It also installs the Python package with pip. As root, it boots a minimal Debian in namespaces,
# where apt installs the packages, systemd runs the units, and the previous release is upgraded.
set -euo pipefail

"$(dirname "$0")/build-releases.sh"
exec "$(dirname "$0")/test.sh" --label-regex '^install$'
