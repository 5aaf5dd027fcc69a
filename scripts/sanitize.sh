#!/usr/bin/env bash
# Builds the tests with a sanitizer preset and runs them. Exits with status 1 if a test fails or any process writes a
# report, since a test may expect a node's or an engine's failure, and discard its output.
# Usage: scripts/sanitize.sh asan|tsan [CTEST_ARGUMENT...]
# build/PRESET/reports/ holds one file for each process with a report.

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

readonly preset=${1:-}
if [[ "$preset" != asan && "$preset" != tsan ]]; then
  echo "error: the first argument must be asan or tsan, but is '$preset'" >&2
  exit 2
fi
shift
readonly report_directory=$PWD/build/$preset/reports

install_dependencies scripts/packages.txt scripts/test-packages.txt <(printf '%s\n' libclang-rt-19-dev llvm-19)
cmake --preset "$preset" --log-level=WARNING
cmake --build "build/$preset" --parallel "$(nproc)" --target twinrender tests/all

rm -rf "$report_directory"
mkdir "$report_directory"
readonly log_options="log_path='$report_directory/report':log_exe_name=1"
export ASAN_OPTIONS=$log_options UBSAN_OPTIONS=$log_options:print_stacktrace=1
export TSAN_OPTIONS="$log_options:suppressions='$PWD/scripts/tsan-suppressions.txt'"
export PATH=$PWD/build/tools/usr/bin:$PATH  # scripts/test.sh unpacks promtool there.
exit_status=0
ctest --test-dir "build/$preset" --parallel "$(nproc)" --output-on-failure --no-tests=error "$@" || exit_status=1
if grep --recursive --with-filename --extended-regexp 'SUMMARY: |ERROR: |WARNING: |runtime error: ' "$report_directory"; then
  exit_status=1
fi
exit "$exit_status"
