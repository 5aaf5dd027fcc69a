#!/usr/bin/env bash
# Runs the tests of browser/tests/$2.test.ts whose names match $3, on clusters of the program $1.

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/../../scripts/common.sh"

require_emscripten
TWINRENDER_PROGRAM=$1 exec node --test-reporter=spec "--test-name-pattern=$3" "browser/dist/tests/$2.test.js"
