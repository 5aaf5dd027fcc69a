#!/usr/bin/env bash
# Runs `benchmark logic` with expensive rules, and prints one line of figures with a verdict.
#
# Usage: benchmarks/logic_scale.sh PROGRAM CASE [OPTIONS OF benchmark logic...]
#        benchmarks/logic_scale.sh PROGRAM CASE --on-host INDEX HOST,HOST,... KEYS START_UNIX_S [OPTIONS...] >RESULT
#        benchmarks/logic_scale.sh PROGRAM CASE --merge RESULT...
#
# CASE      Players  Rules                     Passes if
# rules     40,000   10 us                     every input is applied, and 99% of the updates arrive within 25 ms
# overload  40,000   50 us, on two threads     inputs wait, at least 57 ticks per second arrive, and there is no election
# city      100,000  10 us and a query, among  every input is applied, and 99% of the updates arrive within 50 ms
# festival  250,000  10 million entities       the same
#
# Options, written as --name=value, replace those of the case. On several machines, each runs --on-host with its index
# in the list, and --merge judges all results. Each voter and then each learner takes one host, and the remaining hosts
# run the edges. KEYS is a copy of one `keys generate --output KEYS`, and all nodes must be ready by START_UNIX_S.
#
# PROFILE=1 adds a line for each node. It has [p50, p99, mean] of each stage over the last 600 entries, and for each group
# of threads [count, cores in user mode, in the kernel, runnable but waiting for a core].

set -euo pipefail

readonly program=${1:?the first argument is the program} case_name=${2:?the second argument is the case}
shift 2

declare -A options=([--duration]=30)
keeps_up='.has_driver_kept_up and .elections == 0 and .applied_inputs_per_s >= 0.995 * .offered_inputs_per_s'
keeps_up+=' and .updates_per_edge_per_s >= 59 and .entities >= .added_entities + .players'
keeps_up+=' and .sessions >= .players + 0.9 * .offered_joins_per_s'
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
    # A sudden load doubles the size limit only every 20 s once the leader sends 165 Mbit/s.
    options+=([--players-per-server]=50 [--warm-up]=45)
    if [[ $case_name == city ]]; then
      options+=([--load]=2.5 [--crowd]=15000)
    else
      options+=([--load]=6.25 [--crowd]=25000 [--sites]=2000 [--joins-per-s]=5000)
    fi
    verdict="$keeps_up and .seal_to_arrival_ms.p99 <= 50"
    ;;
  *)
    echo "error: CASE=$case_name must be rules, overload, city or festival" >&2
    exit 2
    ;;
esac

if [[ ${1:-} == --merge ]]; then
  report=$("$program" benchmark merge "${@:2}")
else
  hosts=()
  if [[ ${1:-} == --on-host ]]; then
    IFS=, read -r -a hosts <<<"${3:?--on-host needs INDEX, HOSTS, KEYS and START_UNIX_S}"
    options+=([--host]=${hosts[$2]:?INDEX=$2 is not in the list} [--keys]=${4:?KEYS is missing})
    options+=([--start-unix-s]=${5:?START_UNIX_S is missing})
    shift 5
  fi
  for option in "$@"; do
    if [[ $option != --*=* ]]; then
      echo "error: the option $option must be written as --name=value" >&2
      exit 2
    fi
    options[${option%%=*}]=${option#*=}
  done
  # The two exclude each other.
  [[ -z ${options[--edges]:-} ]] || unset 'options[--players-per-server]'
  arguments=()
  for name in "${!options[@]}"; do
    arguments+=("$name=${options[$name]}")
  done
  if ((${#hosts[@]} > 0)); then
    node_count=$((options[--voters] + ${options[--learners]:-0}))
    if ((${#hosts[@]} <= node_count)); then
      echo "error: $node_count logic nodes need more than ${#hosts[@]} hosts" >&2
      exit 2
    fi
    logic_hosts=("${hosts[@]:0:node_count}") edge_hosts=("${hosts[@]:node_count}")
    IFS=,
    exec "$program" benchmark logic "${arguments[@]}" "--logic-hosts=${logic_hosts[*]}" "--edge-hosts=${edge_hosts[*]}"
  fi
  report=$("$program" benchmark logic "${arguments[@]}")
fi

if [[ -n ${PROFILE:-} ]]; then
  jq --compact-output '.nodes[] | {role, stages_ms: (.stages_ms // {} | map_values([.[]])),
    threads: (.threads // {} | map_values([.[]]))}' <<<"$report"
fi
jq --compact-output "{sessions, entities, edges, rule_cost_us, find_nearest, offered_handovers_per_s,
  offered_joins_per_s, offered_inputs_per_s, applied_inputs_per_s,
  deferred_share, updates_per_edge_per_s, elections, entry_size_limit, feed_node_changes,
  seal_to_arrival_ms, commit_latency_ms, has_driver_kept_up,
  nodes: [.nodes[] | [.role, .cpu_cores, .input_apply_ms_per_tick, .lag_ticks, .edges]], stolen_percent_by_host,
  has_passed: ($verdict)}" \
  <<<"$report"
jq --exit-status "$verdict" <<<"$report" >/dev/null
