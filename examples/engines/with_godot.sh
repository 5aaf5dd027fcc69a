#!/usr/bin/env bash
# Usage: with_godot.sh BUILD_DIRECTORY COMMAND...
# Runs COMMAND, whose engine_server processes then use Godot, on a virtual display with software rendering.

set -euo pipefail
build_directory=$(realpath "$1")
project_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")/godot")
export build_directory project_directory
# Each process rasterizes on its own thread, since the sessions already occupy the cores.
export LIBGL_ALWAYS_SOFTWARE=1 LP_NUM_THREADS=0
# shellcheck disable=SC2016  # The engine's shell expands the variables.
export LANTERNS_ENGINE='"$build_directory/godot_bridge" godot3-runner --path "$project_directory" \
  --audio-driver Dummy --fixed-fps 60 --disable-render-loop'
exec xvfb-run --auto-servernum --server-args '-screen 0 64x64x24 -noreset' "${@:2}"
