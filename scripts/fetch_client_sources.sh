#!/usr/bin/env bash
# Unpacks Debian's sources of the client's dependencies into build/client-sources, unless that exists, for a target
# without Debian packages. It uses package lists of its own, so the system needs no deb-src entry.

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

output_directory=$PWD/build/client-sources
start_download "$output_directory"
echo "deb-src $(list_bookworm_mirrors | sed -n 1p) bookworm main" >sources.list
apt_options+=(-o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=/dev/null)
apt-get "${apt_options[@]}" update
for package in abseil bearssl fmtlib highway libisal lz4 protozero; do
  apt-get "${apt_options[@]}" source --download-only --only-source "$package" >/dev/null
  dpkg-source --no-copy --extract "$package"_*.dsc "root/$package" >/dev/null 2>&1
done
mv root "$output_directory"
