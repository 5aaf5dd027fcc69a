#!/usr/bin/env bash
# Runs `benchmark logic` with expensive rules, and prints one line of figures with a verdict.
#
# Usage: benchmarks/logic_scale.sh PROGRAM CASE [OPTIONS OF benchmark logic...]
#        benchmarks/logic_scale.sh PROGRAM CASE --merge RESULT...
#
# CASE      Players  Rules                     Passes if
# rules     40,000   10 us                     every input is applied, and 99% of the updates arrive within 25 ms
# overload  40,000   50 us, on two threads     inputs wait, at least 57 ticks per second arrive, and there is no election
# city      100,000  10 us and a query, among  every input is applied, and 99% of the updates arrive within 50 ms
# festival  250,000  10 million entities       the same
#
# Options replace those of the case. With --host, it prints that machine's result, and --merge judges all of them.

set -euo pipefail

readonly program=${1:?the first argument is the program} case_name=${2:?the second argument is the case}
shift 2

declare -A options=([--duration]=30)
keeps_up='.has_driver_kept_up and .elections == 0 and .applied_inputs_per_s >= 0.995 * .offered_inputs_per_s'
keeps_up+=' and .updates_per_edge_per_s >= 59'
case $case_name in
  rules)
    options+=([--voters]=3 [--rule-cost-us]=10)
    verdict="$keeps_up and .seal_to_arrival_ms.p99 <= 25"
    ;;
  overload)
    options+=([--voters]=3 [--rule-cost-us]=50 [--apply-threads]=2)
    verdict='.elections == 0 and .updates_per_edge_per_s >= 57 and .deferred_share > 0 and .applied_inputs_per_s > 0'
    ;;
  city | festival)
    options+=([--voters]=6 [--rule-cost-us]=10 [--find-nearest]=tick-start [--entities]=10000000)
    if [[ $case_name == city ]]; then
      options+=([--load]=2.5 [--crowd]=15000)
    else
      options+=([--load]=6.25 [--crowd]=25000)
    fi
    verdict="$keeps_up and .seal_to_arrival_ms.p99 <= 50"
    ;;
  *)
    echo "error: CASE=$case_name must be rules, overload, city or festival" >&2
    exit 2
    ;;
esac

arguments=("$@")
for name in "${!options[@]}"; do
  [[ " $* " == *" $name"[\ =]* ]] || arguments+=("$name=${options[$name]}")
done

if [[ ${1:-} == --merge ]]; then
  report=$("$program" benchmark merge "${@:2}")
elif [[ " $* " == *" --host"[\ =]* ]]; then
  exec "$program" benchmark logic "${arguments[@]}"
else
  report=$("$program" benchmark logic "${arguments[@]}")
fi

jq --compact-output "{sessions, entities, rule_cost_us, find_nearest, offered_inputs_per_s, applied_inputs_per_s,
  deferred_share, updates_per_edge_per_s, elections, seal_to_arrival_ms, commit_latency_ms, has_driver_kept_up,
  nodes: [.nodes[] | [.role, .cpu_cores, .input_apply_ms_per_tick]], stolen_percent_by_host, has_passed: ($verdict)}" \
  <<<"$report"
jq --exit-status "$verdict" <<<"$report" >/dev/null
