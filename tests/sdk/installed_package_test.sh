#!/usr/bin/env bash
# Installs the build directory $1 into a temporary prefix, and uses it as a studio would. A loaded machine may miss any
# deadline, so this asserts safety, and waits for its handover.

set -euo pipefail
directory=$(mktemp --directory)
trap '[[ ! -d cluster ]] || build/lanterns cluster down cluster; rm -rf "$directory"' EXIT
cd "$directory"
set -x

cmake --install "$1" --prefix prefix >/dev/null
cmake -S prefix/share/twinrender/examples -B build -G Ninja -DCMAKE_BUILD_TYPE=Release "-DCMAKE_PREFIX_PATH=$PWD/prefix" \
  -DCMAKE_DISABLE_FIND_PACKAGE_SDL2=ON
cmake --build build
prefix/bin/twinrender config validate --config prefix/share/twinrender/cluster.toml
grep -q '^backend_address' prefix/share/twinrender/cluster.toml
# A game loads only the server library of its own minor release.
[[ "$(readelf --dynamic build/lanterns)" =~ libtwinrender_server\.so\.[0-9]+\.[0-9]+\] ]]

# The client library serves a C compiler through pkg-config, and exports only its API.
client_library=$(find "$PWD/prefix" -name libtwinrender_client.so)
flags=$(PKG_CONFIG_PATH="${client_library%/*}/pkgconfig" pkg-config --cflags --libs twinrender-client)
# shellcheck disable=SC2086  # flags holds several arguments.
cc -std=c99 -pedantic-errors -o play prefix/share/twinrender/examples/play.c $flags "-Wl,-rpath,${client_library%/*}"
[[ "$(nm --dynamic --defined-only --just-symbols "$client_library" | cut -d_ -f1 | sort --unique)" == twinrender ]]

build/lanterns determinism --duration 10 --output checksums
build/lanterns determinism --duration 10 --compare checksums
[[ "$(prefix/bin/twinrender determinism --duration 10 --compare checksums)" == *'diverged at tick 1 '* ]]

printf '%s\n' site_id,latitude,longitude,max_sessions,backhaul_ms west,0,0,10,1 east,0,0.002,10,1 >sites.csv
printf '%s\n' player_id,time_s,latitude,longitude p,0,0,0.0006 p,10,0,0.002 q,0,0,0.0008 q,10,0,0.002 >waypoints.csv
printf '%s\n' player_id,start_s,end_s,taps_per_s p,0,10,2 >taps.csv
cat >scenario.toml <<'END'
name = "lanterns"
seed = 1
duration_s = 10
warmup_s = 1
logic_voters = 1
sites_file = "sites.csv"
waypoints_file = "waypoints.csv"
taps_file = "taps.csv"
END
build/lanterns run scenario.toml --output out || (($? == 1))
jq --exit-status '.frames_displayed > 0 and (.violations | .order == null and .gate == null)' out/report.json

build/lanterns cluster up cluster --scenario scenario.toml
mapfile -t settings < <(build/lanterns client-settings --config cluster/cluster.toml | jq --raw-output '.. | scalars')
./play "$(build/lanterns token issue --config cluster/cluster.toml)" "${settings[@]}"
for example in play_hosted play_surfaces; do
  "build/$example" "$(build/lanterns token issue --config cluster/cluster.toml)" "${settings[@]}"
done
[[ "$(build/play_stereo "$(build/lanterns token issue --config cluster/cluster.toml)" "${settings[@]}")" == *stereo_unsupported ]]
settings[0]=1
[[ "$(build/play "$(build/lanterns token issue --config cluster/cluster.toml)" "${settings[@]}")" == *'refused: incompatible' ]]
