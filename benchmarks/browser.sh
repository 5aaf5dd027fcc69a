#!/usr/bin/env bash
# Runs the browser's tests one at a time with their wall-clock limits, and prints their figures. It needs an idle
# machine. The optional argument is a regular expression for the tests' names.

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/../scripts/common.sh"

install_dependencies scripts/packages.txt scripts/test-packages.txt
scripts/build.sh
scripts/build_browser.sh

# Prints the stolen and the total CPU time of the machine.
read_cpu_times() {
  awk '$1 == "cpu" { print $9, $2 + $3 + $4 + $5 + $6 + $7 + $8 + $9 }' /proc/stat
}

read -r first_stolen_time first_total_time < <(read_cpu_times)
status=0
for suite in credentials recovery handover stereo page; do
  TWINRENDER_STRICT_LIMITS=1 tests/browser/run_test.sh "$PWD/build/release/bin/twinrender" "$suite" "${1:-.}" || status=1
done
read_cpu_times | awk -v stolen="$first_stolen_time" -v total="$first_total_time" \
  '{ printf "stolen_percent=%.2f\n", 100 * ($1 - stolen) / ($2 - total) }'
exit "$status"
