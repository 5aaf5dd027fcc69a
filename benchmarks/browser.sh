#!/usr/bin/env bash
# Runs the browser's tests one at a time with their wall-clock limits, and prints their figures. It needs an idle
# machine. The optional argument is a regular expression for the tests' names.

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/../scripts/common.sh"

scripts/build.sh
scripts/build_browser.sh
status=0
for suite in credentials recovery handover; do
  TWINRENDER_STRICT_LIMITS=1 tests/browser/run_test.sh "$PWD/build/release/bin/twinrender" "$suite" "${1:-.}" || status=1
done
exit "$status"
