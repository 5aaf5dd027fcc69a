#!/usr/bin/env bash
# Builds the desktop example against an installation of the build directory $1, and plays it with synthetic input on the
# X display of xvfb-run. It waits for each effect, so a slow machine only takes longer.

set -euo pipefail
directory=$(mktemp --directory)
client_pid=
trap '[[ -z $client_pid ]] || kill "$client_pid"; cat client.log; twinrender cluster down cluster; rm -rf "$directory"' EXIT
cd "$directory"
PATH=$PWD/prefix/bin:$PATH

cmake --install "$1" --prefix prefix >/dev/null
cmake -S prefix/share/twinrender/examples -B build -G Ninja -DCMAKE_BUILD_TYPE=Release "-DCMAKE_PREFIX_PATH=$PWD/prefix"
cmake --build build --target desktop

# Waits until the client has printed a line that matches $1, since the last call to discard_output.
wait_for_line() {
  until tail --lines "+$((discarded_line_count + 1))" client.log | grep --extended-regexp "$1" >/dev/null; do
    kill -0 "$client_pid"
    sleep 0.1
  done
}

discard_output() {
  discarded_line_count=$(wc --lines <client.log)
}

save_screenshot() {
  discard_output
  xdotool key p
  wait_for_line '^saved'
}

# Prints 512 pixels of a row above the horizon in screenshot $1, from column $2 on. The file ends with the top row.
print_pixels() {
  local row_size=$((3 * 1152)) path=screenshot-$1.bmp
  od --address-radix n --output-duplicates --format x1 --width=3 --read-bytes $((3 * 512)) \
    --skip-bytes $(($(stat --format %s "$path") - 250 * row_size + 3 * $2)) "$path"
}

# Plays with the codec $1 and the frame_scale $2.
play_session() {
  rm -rf cluster screenshot-*.bmp
  printf '%s\n' 'name = "desktop"' 'seed = 1' 'duration_s = 10' 'warmup_s = 1' 'logic_voters = 1' \
    'sites_file = "sites.csv"' 'waypoints_file = "waypoints.csv"' 'taps_file = "taps.csv"' \
    '[edge]' "codec = \"$1\"" "frame_scale = $2" >scenario.toml
  twinrender cluster up cluster --scenario scenario.toml
  mapfile -t settings < <(twinrender client-settings --config cluster/cluster.toml | jq --raw-output '.. | scalars')
  [[ ${settings[1]} == $((128 * $2)) && ${settings[4]} == "$1" ]]
  : >client.log
  discard_output
  build/desktop "$(twinrender token issue --config cluster/cluster.toml)" "${settings[@]}" >>client.log &
  client_pid=$!
  wait_for_line '^join at .* completed'

  xdotool search --name '^twinrender$' windowfocus --sync mousemove --window %1 600 300 click 1
  wait_for_line '^tap displayed'
  # Creatures appear at random around the avatar, so the taps sweep the view. A catch is reported by its cue.
  until grep --quiet '^catch with tap' client.log; do
    kill -0 "$client_pid"
    xdotool mousemove --window "$(xdotool getwindowfocus)" $((100 + RANDOM % 950)) 300 click 1 sleep 0.1
  done
  xdotool mousemove --window "$(xdotool getwindowfocus)" 600 300
  xdotool key r
  wait_for_line '^(handover|recovery) to east completed|^join at east completed'

  # Without a cluster no frame comes, so only reprojection can move the picture.
  twinrender cluster down cluster
  until [[ $(grep frames client.log | tail --lines 1) == 'no frames: no_reply' ]]; do
    kill -0 "$client_pid"
    sleep 0.1
  done
  save_screenshot
  xdotool mousedown 1 mousemove_relative --sync 40 0 mouseup 1
  save_screenshot
  (($(print_pixels 1 300 | sort --unique | wc --lines) > 4))
  [[ $(print_pixels 1 300) != "$(print_pixels 2 300)" ]]
  [[ $(print_pixels 1 300) == "$(print_pixels 2 340)" ]]

  xdotool key Escape
  wait "$client_pid"
  client_pid=
}

printf '%s\n' site_id,latitude,longitude,max_sessions,backhaul_ms west,48,11,10,1 east,48,11.001,10,1 >sites.csv
printf '%s\n' player_id,time_s,latitude,longitude p,0,48,11 p,10,48,11 >waypoints.csv
printf '%s\n' player_id,start_s,end_s,taps_per_s >taps.csv
play_session inter 1
play_session h264 2
