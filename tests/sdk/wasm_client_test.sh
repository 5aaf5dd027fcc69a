#!/usr/bin/env bash
# Compiles the client library to WebAssembly, and plays it under Node.js through a handover between edges of the
# program $1. It exits with 77 unless Emscripten is in the PATH.

set -euo pipefail
program=$1
source_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")/../..")
if ! command -v emcmake >/dev/null; then
  echo "Skipping the WebAssembly client, which needs emcmake in the PATH. See docs/porting.md."
  exit 77
fi
directory=$(mktemp --directory)
trap '[[ ! -d cluster ]] || "$program" cluster down cluster; rm -rf "$directory"' EXIT
cd "$directory"
set -x

"$source_directory/scripts/fetch_client_sources.sh"
emcmake cmake -S "$source_directory" --preset wasm --log-level=WARNING
cmake --build "$source_directory/build/wasm" --parallel 4

"$program" cluster up cluster
mapfile -t settings < <("$program" client-settings --config cluster/cluster.toml | jq --raw-output '.. | scalars')
node "$source_directory/build/wasm/bin/play_node.js" "$("$program" token issue --config cluster/cluster.toml)" \
  "${settings[@]}" | tee output
grep --quiet 'handover to .* completed' output
