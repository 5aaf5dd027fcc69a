#!/usr/bin/env bash
# Installs the missing Debian 12 packages, runs the linters, builds everything with warnings as errors and runs the
# tests. The arguments go to ctest. With --tests-regex or -R, it lints nothing and builds only what the matching tests
# need, for example: scripts/test.sh --tests-regex simulator

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

tests_regex=
previous_argument=
for argument in "$@"; do
  if [[ "$previous_argument" == --tests-regex || "$previous_argument" == -R ]]; then
    tests_regex=$argument
  fi
  previous_argument=$argument
done

if [[ -z "$tests_regex" ]]; then
  install_dependencies scripts/packages.txt scripts/test-packages.txt
  # Its downloads overlap with the other work. The test browser.build repeats it, and reports a failure or a skip.
  scripts/build_browser.sh >/dev/null 2>&1 &
  trap wait EXIT
  scripts/lint.sh
  build_targets all
  wait
else
  install_dependencies scripts/packages.txt scripts/test-packages.txt
  configure_build ON
  target_lines=$(scripts/list_test_targets.py build/release -- "$tests_regex")
  mapfile -t targets <<<"$target_lines"
  build_targets "${targets[@]}"
  # ctest lists a failing placeholder for each test program that is not built.
  set -- --exclude-regex '_NOT_BUILT$' "$@"
fi
# Installing Debian's prometheus package would start a server, so promtool is only unpacked.
if [[ ! -x build/tools/usr/bin/promtool ]]; then
  mkdir --parents build/tools
  run_apt_get update
  (cd build/tools && apt-get -qq download prometheus && dpkg-deb --extract prometheus_*.deb .)
fi
export PATH=$PWD/build/tools/usr/bin:$PATH
ctest --test-dir build/release --parallel "$(nproc)" --output-on-failure --no-tests=error "$@"
