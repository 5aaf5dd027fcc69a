#!/usr/bin/env bash
# Builds the Godot example against an installation of this build, plays it through a handover and prints the report.

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

readonly prefix=$PWD/build/godot/prefix
readonly example_directory=$prefix/share/twinrender/examples/engines
readonly output_directory=out/godot

install_dependencies scripts/packages.txt <(printf '%s\n' godot3-runner libgl1-mesa-dri xvfb xauth)
scripts/build.sh
build_targets twinrender_client_shared twinrender_engine_shared twinrender_server_shared
cmake --install build/release --prefix "$prefix" >/dev/null
cmake -S "$example_directory" -B build/godot -G Ninja -DCMAKE_BUILD_TYPE=Release "-DCMAKE_PREFIX_PATH=$prefix"
cmake --build build/godot
"$example_directory/with_godot.sh" build/godot build/godot/engine_server run \
  "$example_directory/scenario/scenario.toml" --output "$output_directory" --picture "$output_directory/handover.png"
