#!/usr/bin/env bash
# Cross-compiles the client library alone with the CMake preset $2, and plays the examples under qemu-user through a
# handover between edges of the program $1. The gate opens only if the client decodes both streams alike.

set -euo pipefail
program=$1
preset=$2
source_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")/../..")
directory=$(mktemp --directory)
trap '[[ ! -d cluster ]] || "$program" cluster down cluster; rm -rf "$directory"' EXIT
cd "$directory"
set -x

case $preset in
  aarch64) architecture=arm64 triplet=aarch64-linux-gnu emulator=(qemu-aarch64 -cpu cortex-a76) ;;
  armhf) architecture=armhf triplet=arm-linux-gnueabihf emulator=(qemu-arm -cpu cortex-a15) ;;
  *) exit 2 ;;
esac

# The arguments are further options for CMake.
install_library() {
  cmake -S "$source_directory" --preset "$preset" --log-level=WARNING "$@"
  cmake --build "$source_directory/build/$preset" --parallel 4
  rm -rf prefix
  cmake --install "$source_directory/build/$preset" --prefix prefix >/dev/null
}

play_example() {
  local library_path=$PWD/prefix/lib:$source_directory/build/$triplet-libraries/usr/lib/$triplet settings
  "$triplet-gcc" -o "$1" "prefix/share/twinrender/examples/$1.c" -Iprefix/include -Lprefix/lib -ltwinrender_client \
    "-Wl,--disable-new-dtags,-rpath,$library_path"
  [[ -d cluster ]] || "$program" cluster up cluster
  mapfile -t settings < <("$program" client-settings --config cluster/cluster.toml | jq --raw-output '.. | scalars')
  "${emulator[@]}" -L "/usr/$triplet" "./$1" "$("$program" token issue --config cluster/cluster.toml)" "${settings[@]}"
}

"$source_directory/scripts/fetch_cross_libraries.sh" "$architecture"
install_library -DTWINRENDER_CLIENT_THREADS=ON
play_example play

if [[ $preset == armhf ]]; then
  install_library -DTWINRENDER_CLIENT_THREADS=OFF
  library=prefix/lib/libtwinrender_client.so
  headers=$("$triplet-readelf" --file-header --dynamic "$library")
  [[ $headers == *ELF32* && $headers == *bearssl* && $headers != *openh264* && $headers != *libcrypto* ]]
  imports=$("$triplet-nm" --dynamic --undefined-only --just-symbols --without-symbol-versions --demangle "$library")
  [[ $(grep --count --extended-regexp '^(socket|sendto|ppoll|getrandom|pthread_create|std::thread::.*)$' <<<"$imports") == 0 ]]
  play_example play_hosted
fi
