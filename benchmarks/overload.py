#!/usr/bin/env python3
"""Overloads real edges on four cores, and prints one table row per experiment. Exits with 1 if one misses its limit.

The experiments with a quota or a slow interface need root, for a cgroup and a network namespace of their own.
"""

import argparse
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from load_harness import ALLOWED_CORES, EDGE_PORT, REFRESHES_PER_S, Edge, LoadCluster, PlayerGroup, read_stolen_ms

ONSET_S = 8
SETTLED_S = ONSET_S + 3
PERIOD_S = 0.1
CPU_SHARE = 0.75
MISSED_PERCENT_MAX = 0.05
GAP_MS_MAX = 2000


def list_thread_ids(pid: int) -> list[int]:
    return [int(name) for name in os.listdir(f"/proc/{pid}/task")]


def measure_core_usage(cluster: LoadCluster) -> float:
    """Returns the cores that s1 uses during the second before ONSET_S."""
    cluster.sleep_until(ONSET_S - 1)
    initial_cpu_s = cluster.fetch_metrics(0)["cpu_seconds_total"]
    cluster.sleep_until(ONSET_S)
    return cluster.fetch_metrics(0)["cpu_seconds_total"] - initial_cpu_s


def set_quota(cluster: LoadCluster, core_count: float) -> None:
    """Moves s1 into a new cgroup."""
    root = Path("/sys/fs/cgroup")
    is_v1 = (root / "cpu/cpu.cfs_quota_us").exists()
    group = (root / "cpu" if is_v1 else root) / f"twinrender-overload-{os.getpid()}"
    edge = cluster.edges[0]

    def remove_group() -> None:
        edge.kill()
        edge.wait()
        group.rmdir()

    group.mkdir()
    cluster.cleanup.callback(remove_group)
    (group / ("cpu.cfs_quota_us" if is_v1 else "cpu.max")).write_text(str(round(core_count * PERIOD_S * 1e6)))
    (group / "cgroup.procs").write_text(str(edge.pid))


def lower_quota(cluster: LoadCluster, cpu_share: float = CPU_SHARE) -> None:
    set_quota(cluster, cpu_share * measure_core_usage(cluster))


def stop_periodically(cluster: LoadCluster) -> None:
    """Lets s1 run for CPU_SHARE of each period, however little it uses."""
    cluster.sleep_until(ONSET_S)
    while cluster.generators[0].poll() is None:
        cluster.edges[0].send_signal(signal.SIGSTOP)
        time.sleep((1 - CPU_SHARE) * PERIOD_S)
        cluster.edges[0].send_signal(signal.SIGCONT)
        time.sleep(CPU_SHARE * PERIOD_S)


def share_core(cluster: LoadCluster) -> None:
    """Moves s2 to the core of s1."""
    print(f"demand_cores={2 * measure_core_usage(cluster):.2f}", file=sys.stderr)
    for thread_id in list_thread_ids(cluster.edges[1].pid):
        os.sched_setaffinity(thread_id, ALLOWED_CORES[:1])


def start_two_busy_loops(cluster: LoadCluster) -> None:
    print(f"demand_cores={measure_core_usage(cluster):.2f}", file=sys.stderr)
    for _ in range(2):
        cluster.start_process("busy-loop", [0], "sh", "-c", "while :; do :; done")


@dataclass(frozen=True)
class EgressLimit:
    """Limits the datagrams of s1 to 100 Mbit/s."""

    commands: Sequence[str]

    def __call__(self, _: LoadCluster) -> None:
        for command in self.commands:
            subprocess.run(command.split(), check=True)


def create_shaper(class_options: str, queue_options: str) -> EgressLimit:
    return EgressLimit(["tc qdisc add dev lo root handle 1: htb",
                        f"tc class add dev lo parent 1: classid 1:1 htb {class_options} quantum 60000",
                        f"tc qdisc add dev lo parent 1:1 {queue_options}",
                        f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {EDGE_PORT} 0xffff flowid 1:1"])


SHAPER = create_shaper("rate 100mbit burst 32kb cburst 32kb", "bfifo limit 625000")
"""Its queue holds 50 ms."""
SHALLOW_SHAPER = create_shaper("rate 10gbit", "tbf rate 100mbit burst 1600 limit 30000")
"""It segments the messages of UDP_SEGMENT, and does not report those that it drops in part."""
POLICER = EgressLimit(["nft add table ip policer",
                       "nft add chain ip policer input { type filter hook input priority 0 ; }",
                       f"nft add rule ip policer input udp sport {EDGE_PORT} "
                       "limit rate over 12500 kbytes/second burst 1 kbytes drop",
                       "ip link set lo gso_max_segs 1"])
"""It drops at the receiver, so the edge's socket shows nothing."""


@dataclass(frozen=True)
class Experiment:
    edges: Sequence[Edge]
    groups: Sequence[PlayerGroup]
    """The figures are those of the first group."""
    apply_limit: Callable[[LoadCluster], None] = lambda _: None
    """Runs on a thread of its own, from before scenario time 0."""
    first_measured_s: int = SETTLED_S
    unaffected_percent_min: float | None = None
    """Replaces the limit on missed refreshes, where the demand exceeds the capacity of all sites."""


def create_herd(resident_count: int, arrival_count: int, join_spread_s: float = 0) -> list[PlayerGroup]:
    return [PlayerGroup("residents", resident_count, [1, 2]),
            PlayerGroup("arrivals", arrival_count, [3], ONSET_S, join_spread_s)]


def create_residents(player_count: int) -> list[PlayerGroup]:
    return [PlayerGroup("residents", player_count, [2, 3])]


ONE_EDGE = [Edge([0])]
TWO_EDGES = [Edge([0]), Edge([1])]
COSTLY_EDGES = [Edge([core], extra_toml="render_serial_cost = 100") for core in (0, 1)]
EXPERIMENTS = {
    "herd": Experiment(ONE_EDGE, create_herd(400, 3000), first_measured_s=ONSET_S),
    "quota": Experiment(ONE_EDGE, create_herd(80, 400), lambda cluster: set_quota(cluster, 0.3), ONSET_S),
    "interface": Experiment([Edge([0], extra_toml="egress_mbit_per_s = 100")], create_herd(100, 300), SHAPER,
                            ONSET_S),
    "shaped-ramp": Experiment(ONE_EDGE, create_herd(100, 300, 10), SHAPER, ONSET_S),
    "shaped-herd": Experiment(ONE_EDGE, create_herd(100, 300), SHAPER, ONSET_S),
    "shallow-ramp": Experiment(ONE_EDGE, create_herd(100, 300, 10), SHALLOW_SHAPER, ONSET_S),
    "policed-ramp": Experiment(ONE_EDGE, create_herd(100, 300, 10), POLICER, ONSET_S),
    "evacuation-quota": Experiment(TWO_EDGES, create_residents(140), lower_quota),
    "evacuation-quarter": Experiment(TWO_EDGES, create_residents(140), lambda cluster: lower_quota(cluster, 0.25)),
    "evacuation-stop": Experiment(TWO_EDGES, create_residents(140), stop_periodically),
    "full-quota": Experiment(COSTLY_EDGES[:1], create_residents(80), lower_quota, unaffected_percent_min=20),
    "full-quota-cheap": Experiment(ONE_EDGE, create_residents(300), lower_quota, unaffected_percent_min=20),
    "full-shared-core": Experiment(COSTLY_EDGES, create_residents(160), share_core, unaffected_percent_min=20),
    "full-third-core": Experiment(ONE_EDGE, create_residents(450), start_two_busy_loops, unaffected_percent_min=0),
    "crowd": Experiment(ONE_EDGE, [PlayerGroup("crowd", 900, [1, 2, 3], first_tap_s=ONSET_S, taps_per_s=4)],
                        first_measured_s=ONSET_S, unaffected_percent_min=20),
}


def run_experiment(cluster: LoadCluster, experiment: Experiment, duration_s: int) -> dict[str, float]:
    """Writes the metrics of s1 in each second to metrics.csv, and returns the last ones with stolen_ms."""
    names = ("instances", "capacity", "limited_instances", "utilization_ratio", "slow_score", "refusals_total")
    cluster.start_servers(experiment.edges, experiment.groups[0].cores)
    cluster.start_players(experiment.groups, duration_s)
    limiter = ThreadPoolExecutor().submit(experiment.apply_limit, cluster)
    stolen_totals_ms = []
    with (cluster.directory / "metrics.csv").open("w") as file:
        print("time_s", *names, sep=",", file=file)
        for time_s in range(duration_s):
            cluster.sleep_until(time_s + 0.5)
            metrics = cluster.fetch_metrics(0)
            stolen_totals_ms.append(read_stolen_ms())
            print(time_s + 0.5, *(f"{metrics.get(f'edge_{name}', 0):.4g}" for name in names), sep=",", file=file)
    cluster.wait_for_players()
    limiter.result()
    return metrics | {"stolen_ms": stolen_totals_ms[-1] - stolen_totals_ms[experiment.first_measured_s - 1]}


def print_result(name: str, cluster: LoadCluster, metrics: dict[str, float], duration_s: int) -> bool:
    experiment = EXPERIMENTS[name]
    group = experiment.groups[0]
    start_s, end_s = experiment.first_measured_s, duration_s - 1
    refresh_count = (end_s - start_s) * REFRESHES_PER_S
    # Where the players can leave, only those of s1 count.
    step = len(experiment.edges) if experiment.unaffected_percent_min is None else 1
    players = [[time_s for time_s in times_s if start_s <= time_s < end_s]
               for player_id, times_s in cluster.read_display_times(group.name).items()
               if times_s[0] < ONSET_S and int(player_id.removeprefix(group.name)) % step == 0]
    missed_percents = [100 * max(0, 1 - len(times_s) / refresh_count) for times_s in players]
    missed_percent = sum(missed_percents) / len(players)
    unaffected_percent = 100 * sum(percent <= MISSED_PERCENT_MAX for percent in missed_percents) / len(players)
    gap_ms = 1000 * max(second - first for times_s in players for first, second in pairwise([start_s, *times_s, end_s]))
    kinds = [row["kind"] for row in cluster.read_attempts() if row["outcome"] == "completed"]
    causes = ", ".join(f"{cause} {count}" for cause, count in cluster.count_gap_causes(group.name, start_s).items())
    is_passed = gap_ms < GAP_MS_MAX and "recovery" not in kinds and (
        missed_percent <= MISSED_PERCENT_MAX if experiment.unaffected_percent_min is None
        else unaffected_percent >= experiment.unaffected_percent_min)
    print(f"| {name} | {len(players)} | {missed_percent:.3f} | {unaffected_percent:.0f} | {gap_ms:.0f} | "
          f"{kinds.count('handover')} | {kinds.count('recovery')} | {metrics.get('edge_instances', 0):.0f} | "
          f"{metrics.get('edge_capacity', 0):.0f} | {causes} | {metrics['stolen_ms']:.0f} | "
          f"{'pass' if is_passed else 'FAIL'} |", flush=True)
    return is_passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--output", type=Path, required=True, help="A new directory")
    parser.add_argument("--experiments", nargs="+", choices=EXPERIMENTS, default=list(EXPERIMENTS))
    parser.add_argument("--duration", type=int, default=30, help="Seconds")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if len(ALLOWED_CORES) < 4:
        parser.error(f"the affinity mask has {len(ALLOWED_CORES)} cores, and the experiments need 4")
    if arguments.in_namespace:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    else:
        print("| Experiment | Players | Missed % | Unaffected % | Longest gap, ms | Handovers | Recoveries | "
              "Instances at the end | Capacity | Gaps by cause | Stolen, ms | Result |\n" + "| --- " * 12 + "|",
              flush=True)
    results = []
    for name in arguments.experiments:
        os.sched_setaffinity(0, ALLOWED_CORES)
        if isinstance(EXPERIMENTS[name].apply_limit, EgressLimit) and not arguments.in_namespace:
            results.append(subprocess.call(["unshare", "--net", sys.executable, *sys.argv, "--in-namespace",
                                            "--experiments", name]) == 0)
            continue
        with ExitStack() as cleanup:
            cluster = LoadCluster(arguments.program, arguments.output / name, cleanup)
            metrics = run_experiment(cluster, EXPERIMENTS[name], arguments.duration)
        results.append(print_result(name, cluster, metrics, arguments.duration))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
