#!/usr/bin/env bash
# Plays rush hour without and with stereo players, and prints one line of figures per run.
#
# Usage: benchmarks/stereo.sh [PLAYERS [SEED [EDGE_SETTINGS]]]
# Example: benchmarks/stereo.sh 16 1 $'codec = "h264"\nframe_scale = 3'

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/../scripts/common.sh"

readonly program=build/release/bin/twinrender
readonly directory=out/stereo

for stereo_percent in 0 25; do
  "$program" scenario generate rush-hour --players "${1:-1000}" --seed "${2:-1}" --duration 30 --force \
    --output "$directory/scenario" >&2
  printf '\n[client]\nstereo_percent = %s\n[edge]\n%s\n' "$stereo_percent" "${3:-}" >>"$directory/scenario/scenario.toml"
  "$program" run "$directory/scenario/scenario.toml" --output "$directory/run" >&2 || (($? == 1))
  jq --compact-output --argjson stereo_percent "$stereo_percent" '{stereo_percent: $stereo_percent,
    sessions_per_edge_core, bytes_per_frame, handover_count, handover_cancelled_count, freeze_p99_ms, flicker_p99,
    missed_refreshes_percent, pose_age_p99_ms, loadgen_lag_p99_ms}' "$directory/run/report.json"
done
