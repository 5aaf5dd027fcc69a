#!/usr/bin/env bash
# Installs the missing Debian 12 packages, runs the linters, builds everything with warnings as errors and runs the
# tests. The arguments go to ctest, for example: scripts/test.sh --tests-regex simulator

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

scripts/lint.sh
build_target all
ctest --test-dir build/release --parallel "$(nproc)" --output-on-failure --no-tests=error "$@"
