#!/usr/bin/env bash
# Builds the engine examples against an installation of the build directory $1, and plays the engine $2, sparks or
# godot, on a real cluster. It waits for each effect, so a slow machine only takes longer.

set -euo pipefail

wait_until() {
  until "$@"; do
    sleep 0.1
  done
}

# Prints the ids of this test's running engines and their descendants.
list_engine_processes() {
  { grep --files-with-matches --no-messages --null-data --fixed-strings --line-regexp "TEST_ENGINE=$PWD" \
    /proc/[0-9]*/environ || true; } | cut -d/ -f3
}

have_engines_exited() {
  [[ -z $(list_engine_processes) ]]
}

# Kills those parents of the engines that run this test's server.
kill_edges() {
  local parent_id
  for parent_id in $(ps --no-headers --format ppid --pid "$(list_engine_processes | paste -sd,)" | sort --unique); do
    if [[ /proc/$parent_id/exe -ef build/engine_server ]]; then
      kill -KILL "$parent_id"
    fi
  done
}

play_handover() {
  client/play "$(build/engine_server token issue --config cluster/cluster.toml)" "${settings[@]}"
}

play_cluster() {
  trap 'cat cluster/*/*.log | grep renderer_failed || true; build/engine_server cluster down cluster' EXIT
  build/engine_server determinism --duration 1 --rendered-players 1 | grep 'cosmetic mask'

  export LANTERNS_ENGINE="env 'TEST_ENGINE=$PWD' $LANTERNS_ENGINE"
  build/engine_server cluster up cluster --scenario "$examples/engines/scenario/scenario.toml"
  mapfile -t settings < <(build/engine_server client-settings --config cluster/cluster.toml | jq --raw-output '.. | scalars')
  play_handover

  if [[ $1 == sparks ]]; then
    # Every ready engine hangs. The edges replace those that they give to the player.
    list_engine_processes >stopped_engines
    xargs kill -STOP <stopped_engines || true
    play_handover
    list_engine_processes | grep --invert-match --line-regexp --file stopped_engines
  fi

  [[ -n $(list_engine_processes) ]]
  kill_edges
  wait_until have_engines_exited
}

examples=prefix/share/twinrender/examples
set -x
if [[ $1 == --play ]]; then
  play_cluster "$2"
  exit
fi

script=$(realpath "${BASH_SOURCE[0]}")
directory=$(mktemp --directory)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
cmake --install "$1" --prefix prefix >/dev/null
cmake -S "$examples/engines" -B build -G Ninja -DCMAKE_BUILD_TYPE=Release "-DCMAKE_PREFIX_PATH=$PWD/prefix"
cmake --build build
cmake -S "$examples" -B client -G Ninja "-DCMAKE_PREFIX_PATH=$PWD/prefix" -DCMAKE_DISABLE_FIND_PACKAGE_SDL2=ON
cmake --build client --target play

if [[ $2 == godot ]]; then
  "$examples/engines/with_godot.sh" build "$script" --play godot
else
  # The engine library serves a C compiler through pkg-config.
  library=$(find "$PWD/prefix" -name libtwinrender_engine.so)
  flags=$(PKG_CONFIG_PATH="${library%/*}/pkgconfig" pkg-config --cflags --libs twinrender-engine)
  # shellcheck disable=SC2086  # flags holds several arguments.
  cc -std=c99 -O2 -pedantic-errors -o sparks_engine "$examples/engines/sparks_engine.c" $flags "-Wl,-rpath,${library%/*}"
  (./sparks_engine 2>&1 || true) | grep 'descriptors 20 and 21'
  LANTERNS_ENGINE="'$PWD/sparks_engine'" "$script" --play sparks
fi
