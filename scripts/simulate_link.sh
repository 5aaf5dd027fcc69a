#!/usr/bin/env bash
# Simulates about 1,100 handovers of the bundled game on one radio link, and prints the report.
# 200 players ride at 20 m/s for 60 s along a street whose sites are 200 m apart.
#
# Usage: scripts/simulate_link.sh LINK_KEYS [CLIENT_KEYS [SEED]]
# Example: scripts/simulate_link.sh 'loss_percent = 1, loss_burst_packets = 3' 'retransmission = false'
set -euo pipefail

program=${TWINRENDER:-$(dirname "$0")/../build/release/bin/twinrender}
scenario_directory=$(mktemp -d)
trap 'rm -r "$scenario_directory"' EXIT

cat > "$scenario_directory/scenario.toml" <<TOML
name = "street"
seed = ${3:-1}
duration_s = 60
warmup_s = 5
sites_file = "sites.csv"
waypoints_file = "waypoints.csv"
taps_file = "taps.csv"
link = {${1?expected LINK_KEYS}}
client = {${2:-}}
TOML

awk -v directory="$scenario_directory" '
function format_position(east_m) { return sprintf("0,%.7f", east_m / 111195) }
BEGIN {
  sites = directory "/sites.csv"; waypoints = directory "/waypoints.csv"; taps = directory "/taps.csv"
  print "site_id,latitude,longitude,max_sessions,backhaul_ms" > sites
  for (site = 0; site < 18; ++site) print "s" site "," format_position(200 * site) ",1000," (1 + site * 3 % 8) > sites
  print "player_id,time_s,latitude,longitude" > waypoints
  print "player_id,start_s,end_s,taps_per_s" > taps
  for (player = 0; player < 200; ++player) {
    print "p" player ",0," format_position(11 * player) > waypoints
    print "p" player ",60," format_position(11 * player + 1200) > waypoints
    print "p" player ",0,60,1" > taps
  }
}'

"$program" simulate --scenario "$scenario_directory/scenario.toml"
