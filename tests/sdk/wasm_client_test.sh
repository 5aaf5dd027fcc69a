#!/usr/bin/env bash
# Plays the WebAssembly build of scripts/build_browser.sh under Node.js, through a handover between edges of the
# program $1. It exits with 77 without Emscripten.

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/../../scripts/common.sh"
program=$1
source_directory=$PWD
require_emscripten
directory=$(mktemp --directory)
trap '[[ ! -d cluster ]] || "$program" cluster down cluster; rm -rf "$directory"' EXIT
cd "$directory"
set -x

"$program" cluster up cluster
mapfile -t settings < <("$program" client-settings --config cluster/cluster.toml | jq --raw-output '.. | scalars')
node "$source_directory/build/wasm/bin/play_node.js" "$("$program" token issue --config cluster/cluster.toml)" \
  "${settings[@]}" | tee output
grep --quiet 'handover to .* completed' output
