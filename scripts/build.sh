#!/usr/bin/env bash
# Installs the missing Debian 12 packages and builds build/release/bin/twinrender.

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

install_dependencies scripts/packages.txt
configure_build OFF
build_targets twinrender
