#!/usr/bin/env bash
# Builds the npm package in browser/, with its playable page and tests. Without Emscripten in the PATH, it installs that
# from conda-forge into build/emscripten, which needs micromamba. It exits with 77 if it cannot.

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

if ! find_emscripten && command -v micromamba >/dev/null; then
  echo "Installing Emscripten into build/emscripten"
  micromamba create --yes --quiet --prefix "$PWD/build/emscripten" --channel conda-forge emscripten=4.0.9 ||
    rm -rf build/emscripten
fi
require_emscripten
install_npm_packages
scripts/fetch_client_sources.sh
emcmake cmake --preset wasm --log-level=WARNING >/dev/null
cmake --build build/wasm --parallel "$(nproc)"
npm --prefix browser --silent run build
