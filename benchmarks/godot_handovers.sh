#!/usr/bin/env bash
# Usage: godot_handovers.sh BUILD_DIRECTORY OUTPUT_DIRECTORY [RIDE_COUNT]
# Needs Debian's godot3-runner, xvfb and xauth, and 8 cores.
# Installs the build, and lets 16 players of the Godot example shuttle between two sites, for over 100 handovers.

set -euo pipefail
mkdir "$2"
output_directory=$(realpath "$2")
readonly output_directory example_directory=$output_directory/prefix/share/twinrender/examples/engines
# A ride outlasts the 10 s for which a player does not return to a site.
readonly player_count=16 ride_count=${3:-7} ride_s=12

cmake --install "$1" --prefix "$output_directory/prefix" >/dev/null
cd "$output_directory"
cmake -S "$example_directory" -B build -G Ninja -DCMAKE_BUILD_TYPE=Release "-DCMAKE_PREFIX_PATH=$PWD/prefix" >/dev/null
cmake --build build >/dev/null

readonly duration_s=$((player_count / 2 + ride_count * ride_s))
sed "s/^duration_s.*/duration_s = $duration_s/" "$example_directory/scenario/scenario.toml" >scenario.toml
sed "s/,3,1$/,$((player_count + 4)),1/" "$example_directory/scenario/sites.csv" >sites.csv
echo player_id,start_s,end_s,taps_per_s >taps.csv
echo player_id,time_s,latitude,longitude >waypoints.csv
for ((player = 0; player < player_count; ++player)); do
  echo "p$player,$((player / 2)),$((player / 2 + ride_count * ride_s)),2" >>taps.csv
  for ((ride = 0; ride <= ride_count; ++ride)); do
    echo "p$player,$((player / 2 + ride * ride_s)),0,0.00$(((player + ride) % 2 * 2))" >>waypoints.csv
  done
done
"$example_directory/with_godot.sh" build build/engine_server run scenario.toml --output run --history |
  grep -E '^(Handover|Missed|Frozen|Flicker|VIOLATED)|pose_age|missed_refreshes_percent'
