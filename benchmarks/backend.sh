#!/usr/bin/env bash
# Runs tests/backend/rush_hour.py, which needs the target backend_node of a build with tests. See --help.
set -euo pipefail
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
PYTHONPATH="$root/examples/backend" exec python3 -B "$root/tests/backend/rush_hour.py" \
  --program "$root/build/release/bin/backend_node" "$@"
