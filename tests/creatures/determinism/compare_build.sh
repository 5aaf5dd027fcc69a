#!/bin/bash
# Usage: compare_build.sh REFERENCE_PROGRAM COMPILER FLAG...
# Builds write_frames.cpp and the game with COMPILER, and fails unless its frames equal those of REFERENCE_PROGRAM.
set -euo pipefail
reference_program=$1
shift
cd "$(dirname "$0")/../../.."
build_directory=$(mktemp -d)
trap 'rm -r "$build_directory"' EXIT

# One translation unit and one SIMD target keep the build short. REFERENCE_PROGRAM uses the CPU's best target.
flags=(-std=c++20 -Iinclude -Isrc -Igames -Itests -I. -DHWY_COMPILE_ONLY_STATIC)
if [[ $(uname -m) == x86_64 ]]; then
  flags+=(-mssse3)
fi
for source in games/creatures/*.cpp tests/creatures/determinism/write_frames.cpp; do
  if [[ $source != */main.cpp ]]; then
    echo "#include \"$source\""
  fi
done > "$build_directory/all.cpp"
# The program never creates a codec, so the game's references to them stay unresolved.
"$@" "${flags[@]}" "$build_directory/all.cpp" -no-pie -Wl,--unresolved-symbols=ignore-all -lhwy \
  -o "$build_directory/write_frames"

expected_digest=$("$reference_program" | md5sum)
actual_digest=$("$build_directory/write_frames" | md5sum)
echo "expected_digest=$expected_digest actual_digest=$actual_digest"
[[ $actual_digest == "$expected_digest" ]]
