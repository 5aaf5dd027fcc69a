#!/usr/bin/env bash
# Plays rush hour on one machine with three seeds, and prints one line of figures per run.
#
# Usage: scripts/benchmark.sh [PLAYERS [OPTIONS OF scenario generate...]]
# Example: scripts/benchmark.sh 2000 --sites stations.csv --routes trams.csv

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

readonly program=build/release/bin/twinrender
readonly player_count=${1:-2000}

scripts/build.sh >&2
exit_status=0
for seed in 1 2 3; do
  output_directory=out/benchmark/$player_count-$seed
  "$program" scenario generate rush-hour --players "$player_count" --seed "$seed" "${@:2}" \
    --output "$output_directory/scenario" >&2
  "$program" run "$output_directory/scenario/scenario.toml" --output "$output_directory" >&2 || exit_status=1
  jq --compact-output --argjson seed "$seed" '{seed: $seed, sessions_per_edge_core, handovers_per_s, freeze_p99_ms,
    freeze_p999_ms, missed_refreshes_percent, tap_latency_p99_ms, pose_age_p99_ms, loadgen_lag_p99_ms,
    failed_guards: [.guards | to_entries[] | select(.value.has_passed == false) | .key]}' \
    "$output_directory/report.json"
done
exit "$exit_status"
