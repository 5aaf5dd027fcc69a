#!/usr/bin/env bash
# Builds the libFuzzer targets with ASan and UBSan, and runs each for SECONDS. Exits with status 1 after a finding.
# Usage: scripts/fuzz.sh [SECONDS (600)] [JOB_COUNT (one per core)] [TARGET... (all)]
# build/fuzz/runs/TARGET/ holds the corpus, which later runs extend, the log and the input of each finding.

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

export duration_s="${1:-600}"
readonly job_count="${2:-$(nproc)}"
export fuzzer=build/fuzz/bin/twinrender_fuzzer

run_target() {
  local directory="build/fuzz/runs/$1"
  mkdir -p "$directory/corpus"
  if ! "$fuzzer" "--$1" "$directory/corpus" "-max_total_time=$duration_s" -timeout=30 -max_len=8192 -len_control=0 \
    -entropic_scale_per_exec_time=1 "-artifact_prefix=$directory/" >"$directory/log" 2>&1; then
    echo "$1: finding; see $directory/log"
    return 1
  fi
  echo "$1: $(grep DONE "$directory/log")"
}
export -f run_target

install_dependencies scripts/packages.txt scripts/test-packages.txt <(printf '%s\n' libclang-rt-19-dev llvm-19)
cmake --preset fuzz --log-level=WARNING
cmake --build build/fuzz --parallel "$job_count" --target twinrender_fuzzer

# shellcheck disable=SC2016  # The inner shell expands $1.
if (($# > 2)); then printf '%s\n' "${@:3}"; else "$fuzzer"; fi |
  xargs --max-procs "$job_count" --max-args 1 bash -c 'run_target "$1"' bash || exit 1
