#!/usr/bin/env bash
# Runs a command in a new network namespace, and limits what each logic process in it sends to MBIT_PER_S.
# It needs root, iproute2 and the kernel's HTB scheduler. Example:
#   scripts/limit-logic-egress.sh 500 build/release/bin/twinrender benchmark logic --load 2.5 --learners 10
set -euo pipefail

if (($# < 2)); then
  echo "usage: $0 MBIT_PER_S COMMAND..." >&2
  exit 2
fi
if [[ $1 != --inside-namespace ]]; then
  exec unshare --net "$0" --inside-namespace "$@"
fi
rate=$2mbit
shift 2
# Only a new namespace has its loopback interface down.
if ip link show lo | grep --quiet --word-regexp UP; then
  echo "--inside-namespace requires a new network namespace" >&2
  exit 2
fi
ip link set lo up
tc qdisc add dev lo root handle 1: htb

# Prints "PID LOCAL_PORT PEER_PORT" for each TCP connection.
list_connections() {
  ss --no-header --numeric --tcp --processes state established |
    sed -nE 's/.* [0-9.]+:([0-9]+) +[0-9.]+:([0-9]+) .*pid=([0-9]+),.*/\3 \1 \2/p'
}

# All processes share one address, so each gets a class, with filters for the ports of its connections.
classify_connections() {
  local -A class_ids=() listening_ports=() known_filters=()
  local pid local_port peer_port match
  while sleep 0.5; do
    for local_port in $(ss --no-header --numeric --tcp --listening | sed -nE 's/^[^:]*:([0-9]+) .*/\1/p'); do
      listening_ports[$local_port]=1
    done
    while read -r pid local_port peer_port; do
      if [[ ! -v class_ids[$pid] ]]; then
        class_ids[$pid]=
        if grep --quiet --null-data --line-regexp -- "--id=.*" "/proc/$pid/cmdline"; then
          class_ids[$pid]=1:${#class_ids[@]}
          tc class add dev lo parent 1: classid "${class_ids[$pid]}" htb rate "$rate" burst 64k cburst 64k quantum 65536
        fi
      fi
      match="match ip sport $local_port 0xffff"
      [[ -v listening_ports[$local_port] ]] || match+=" match ip dport $peer_port 0xffff"
      if [[ -n ${class_ids[$pid]} && ! -v known_filters[$match] ]]; then
        known_filters[$match]=1
        tc -batch - <<<"filter add dev lo parent 1: protocol ip prio 1 u32 $match flowid ${class_ids[$pid]}"
      fi
    done < <(list_connections)
  done
}

classify_connections &
trap 'kill $!' EXIT
"$@"
tc -statistics class show dev lo | sed -nE 's/^ Sent ([0-9]+) bytes.*/sent_bytes=\1/p' | paste --serial >&2
