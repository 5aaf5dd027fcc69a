#!/usr/bin/env bash
# Unpacks the client's dependencies for the Debian architecture $1, such as arm64 or armhf, into build/TRIPLET-libraries,
# unless that exists. It uses package lists of its own, so the system needs no second architecture.

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

architecture=$1
output_directory=$PWD/build/$(dpkg-architecture "-a$architecture" -qDEB_HOST_MULTIARCH 2>/dev/null)-libraries
start_download "$output_directory"
apt_options+=(-o "APT::Architecture=$architecture" -o "APT::Architectures=$architecture")
apt-get "${apt_options[@]}" update
apt-get "${apt_options[@]}" download libssl-dev libssl3 libabsl-dev libabsl20220623 libfmt-dev libfmt9 libhwy-dev libhwy1 \
  libprotozero-dev libisal-dev libisal2 liblz4-dev liblz4-1 libopenh264-dev libopenh264-7 libbearssl-dev libbearssl0
for package in *.deb; do
  dpkg-deb --extract "$package" root
done
mv root "$output_directory"
