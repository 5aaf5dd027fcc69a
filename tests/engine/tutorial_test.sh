#!/usr/bin/env bash
# Runs the commands of the tutorial's first four steps against an installation of the build directory $1.

set -euo pipefail

tutorial=$(realpath "$(dirname "${BASH_SOURCE[0]}")/../../docs/tutorial.md")
directory=$(mktemp --directory)
trap 'server/engine_server cluster down city >/dev/null || true; rm -rf "$directory"' EXIT
cd "$directory"
cmake --install "$1" --prefix prefix >/dev/null

# Other addresses let two tests share a machine.
awk '/^## 5/ { exit } /^```/ { is_shell = $0 == "```sh"; next } is_shell' "$tutorial" |
  sed -e 's|/usr/share|prefix/share|' -e "s/127\.0\.60\./127.$((RANDOM % 254 + 1)).$((RANDOM % 254 + 1))./g" >steps.sh
# The example backend logs a player in before the cluster stops.
sed -i '/cluster down/i python3 -B prefix/share/twinrender/examples/backend/raids.py city/cluster.toml login 8 -37.81 144.96' steps.sh
CMAKE_PREFIX_PATH=$PWD/prefix bash -eux -o pipefail steps.sh | tee output.txt

grep 'state and frames are equal' output.txt
grep 'handover to .* completed' output.txt
grep '"credentials"' output.txt
[[ -s world.backup ]]
