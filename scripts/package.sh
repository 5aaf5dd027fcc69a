#!/usr/bin/env bash
# Installs the missing Debian 12 packages and builds twinrender's own into build/packages.

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

install_dependencies scripts/packages.txt <(printf '%s\n' dpkg-dev file)
cmake --preset release -B build/package --log-level=WARNING -DTWINRENDER_BUILD_TESTS=OFF -DCMAKE_INSTALL_PREFIX=/usr
cmake --build build/package --parallel "$(nproc)"
cpack --config build/package/CPackConfig.cmake -B build/packages
