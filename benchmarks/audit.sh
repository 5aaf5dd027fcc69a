#!/usr/bin/env bash
# Runs tests/audit/run_audit.py, which needs the target audit_programs of a build with tests. See --help.
set -euo pipefail
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
PYTHONPATH="$root/benchmarks:$root/examples/backend" exec python3 -B "$root/tests/audit/run_audit.py" \
  --programs "$root/build/release/bin" --library "$root/build/release/src/sdk/libtwinrender_client.so" "$@"
