#!/usr/bin/env bash
# Cross-compiles the client library alone, and plays examples/play.c under qemu-user through a handover between edges of
# the program $1. The gate opens only if the client decodes both streams alike.

set -euo pipefail
program=$1
source_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")/../..")
directory=$(mktemp --directory)
trap '[[ ! -d cluster ]] || "$program" cluster down cluster; rm -rf "$directory"' EXIT
cd "$directory"
set -x

"$source_directory/scripts/fetch_aarch64_libraries.sh"
cmake -S "$source_directory" --preset aarch64 --log-level=WARNING
cmake --build "$source_directory/build/aarch64" --parallel 4
cmake --install "$source_directory/build/aarch64" --prefix prefix >/dev/null
library_path=$PWD/prefix/lib:$source_directory/build/aarch64-libraries/usr/lib/aarch64-linux-gnu
aarch64-linux-gnu-gcc -o play prefix/share/twinrender/examples/play.c -Iprefix/include -Lprefix/lib -ltwinrender_client \
  "-Wl,--disable-new-dtags,-rpath,$library_path"

"$program" cluster up cluster
mapfile -t settings < <("$program" client-settings --config cluster/cluster.toml | jq --raw-output '.. | scalars')
qemu-aarch64 -cpu cortex-a76 -L /usr/aarch64-linux-gnu ./play "$("$program" token issue --config cluster/cluster.toml)" \
  "${settings[@]}"
