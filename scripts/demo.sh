#!/usr/bin/env bash
# Builds the program, plays a rush hour that suits 2 cores on a local cluster and prints the report.

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

readonly program=build/release/bin/twinrender
readonly output_directory=out/demo

scripts/build.sh
"$program" scenario generate rush-hour --players 120 --site-count 4 --duration 25 \
  --output "$output_directory/scenario"
"$program" run "$output_directory/scenario/scenario.toml" --output "$output_directory" --history \
  --picture "$output_directory/handover.png"
