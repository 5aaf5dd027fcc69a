#!/usr/bin/env bash
# Builds the program and the browser client, starts a local cluster, and serves the playable page on the port $1, by
# default 8080, until an interrupt.

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

readonly program=build/release/bin/twinrender
readonly cluster_directory=out/browser-demo

scripts/build.sh
scripts/build_browser.sh
require_emscripten
trap '"$program" cluster down "$cluster_directory"' EXIT
"$program" cluster up "$cluster_directory" --scenario browser/demo/scenario/scenario.toml >/dev/null
node browser/dist/demo/serve.js "$program" "$cluster_directory/cluster.toml" "${1:-8080}"
