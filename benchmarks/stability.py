#!/usr/bin/env python3
"""Disturbs a real edge that uses 80% of a pinned core, and prints one table row per run. It needs four cores.

Each cell is the level before the trigger and after it: for missed refreshes from 3 s after its end, and otherwise from
15 s. Exits with 1 if missed refreshes rise by more than 0.05 percentage points, or another figure by more than 10%.
"""

import argparse
import csv
import os
import signal
import statistics
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from load_harness import ALLOWED_CORES, REFRESHES_PER_S, Edge, LoadCluster, PlayerGroup, read_stolen_ms
from radio_conditions import print_table

TRIGGER_START_S = 10
TRIGGER_END_S = 12
BEFORE = range(5, TRIGGER_START_S)
AFTER = range(TRIGGER_END_S + 15, TRIGGER_END_S + 20)
DURATION_S = AFTER.stop + 1
UTILIZATION = 0.8
OTHER_CORES = [1, 2, 3]


def steal_cpu_time(cluster: LoadCluster) -> None:
    loops = [cluster.start_process("busy-loop", [0], "sh", "-c", "while :; do :; done") for _ in range(2)]
    cluster.sleep_until(TRIGGER_END_S)
    for loop in loops:
        loop.kill()


def pause_process(cluster: LoadCluster, process: subprocess.Popen[bytes]) -> None:
    cluster.sleep_until(TRIGGER_END_S - 0.3)
    process.send_signal(signal.SIGSTOP)
    cluster.sleep_until(TRIGGER_END_S)
    process.send_signal(signal.SIGCONT)


@dataclass(frozen=True)
class Trigger:
    start: Callable[[LoadCluster], None] = lambda _: None
    extra_toml: str = ""
    visitors: PlayerGroup | None = None
    site_count: int = 1


TRIGGERS = {
    "none": Trigger(),
    "cpu-theft": Trigger(steal_cpu_time),
    "burst-loss": Trigger(extra_toml=f"[[link_events]]\nstart_s = {TRIGGER_START_S}\nend_s = {TRIGGER_END_S}\n"
                                     "loss_percent = 20\nloss_burst_packets = 4"),
    "join-herd": Trigger(visitors=PlayerGroup("visitors", 400, OTHER_CORES, TRIGGER_START_S, 0, leave_s=TRIGGER_END_S)),
    "edge-pause": Trigger(lambda cluster: pause_process(cluster, cluster.edges[0])),
    "killed-neighbour": Trigger(
        lambda cluster: cluster.edges[1].kill(), site_count=2,
        visitors=PlayerGroup("visitors", 150, OTHER_CORES, leave_s=TRIGGER_END_S, site_index=1)),
    "stalled-clients": Trigger(lambda cluster: pause_process(cluster, cluster.generators[0])),
}


@contextmanager
def start_cluster(program: Path, directory: Path, edge_toml: str, site_count: int = 1) -> Iterator[LoadCluster]:
    os.sched_setaffinity(0, ALLOWED_CORES)
    with ExitStack() as cleanup:
        cluster = LoadCluster(program, directory, cleanup)
        edges = [Edge([0], extra_toml=edge_toml), Edge([1])]
        cluster.start_servers(edges[:site_count], OTHER_CORES)
        yield cluster


def measure_edge(cluster: LoadCluster, window: range) -> list[float]:
    """Returns the bytes per rendered frame, the CPU percentage and the rendered frames per second of s1."""
    cluster.sleep_until(window.start)
    first = cluster.fetch_metrics(0)
    cluster.sleep_until(window.stop)
    change = {name: value - first.get(name, 0) for name, value in cluster.fetch_metrics(0).items()}
    return [change["edge_sent_bytes_total"] / change["edge_rendered_frames_total"],
            100 * change["cpu_seconds_total"] / len(window), change["edge_rendered_frames_total"] / len(window)]


def read_table(cluster: LoadCluster, name: str) -> Iterator[dict[str, str]]:
    for path in cluster.directory.glob(f"residents/history/{name}*.csv"):
        with path.open() as file:
            yield from csv.DictReader(file)


def measure_tap_latencies(cluster: LoadCluster, windows: Sequence[range]) -> list[float]:
    """Returns the residents' median in each window, in milliseconds."""
    created_us = {(row["player_id"], row["sequence"]): int(row["created_us"])
                  for row in read_table(cluster, "inputs") if row["kind"] == "tap"}
    taps = [(tap_us // 10**6, (int(row["display_us"]) - tap_us) / 1000) for row in read_table(cluster, "frames")
            if (tap_us := created_us.pop((row["player_id"], row["input_sequence"]), None))]
    return [statistics.median(latency_ms for time_s, latency_ms in taps if time_s in window) for window in windows]


def measure_missed_percents(cluster: LoadCluster, windows: Sequence[range]) -> list[float]:
    players = [times_s for times_s in cluster.read_display_times("residents").values() if times_s[0] < BEFORE.start]
    return [100 * max(0, 1 - sum(int(time_s) in window for times_s in players for time_s in times_s)
                      / (len(players) * len(window) * REFRESHES_PER_S)) for window in windows]


def calibrate_player_count(program: Path, output: Path, edge_toml: str) -> int:
    """Takes two runs, since the cost of a session falls as their number rises."""
    player_count = 400
    for run_number in (1, 2):
        with start_cluster(program, output / f"calibration-{run_number}", edge_toml) as cluster:
            cluster.start_players([PlayerGroup("residents", player_count, OTHER_CORES)], BEFORE.stop + 1)
            _, cpu_percent, frames_per_s = measure_edge(cluster, BEFORE)
        player_count = round(frames_per_s / REFRESHES_PER_S * 100 * UTILIZATION / cpu_percent)
    return player_count


def run_trigger(arguments: argparse.Namespace, residents: PlayerGroup, name: str,
                run_number: int) -> tuple[list[str], list[str]]:
    """Returns the row's cells and the names of the missed limits."""
    trigger = TRIGGERS[name]
    with start_cluster(arguments.program, arguments.output / f"{name}-{run_number}", arguments.edge_toml,
                       trigger.site_count) as cluster:
        groups = [replace(residents, extra_toml=trigger.extra_toml, site_index=0), *filter(None, [trigger.visitors])]
        cluster.start_players(groups, DURATION_S)
        cluster.sleep_until(BEFORE.start)
        initial_stolen_ms = read_stolen_ms()
        edge_before = measure_edge(cluster, BEFORE)
        trigger.start(cluster)
        levels = {figure: pair for figure, *pair in zip(("bytes", "cpu"), edge_before, measure_edge(cluster, AFTER))}
        stolen_ms = read_stolen_ms() - initial_stolen_ms
        cluster.wait_for_players()
    levels["tap_latency"] = measure_tap_latencies(cluster, [BEFORE, AFTER])
    missed_before, missed_after = measure_missed_percents(cluster, [BEFORE, range(TRIGGER_END_S + 3, AFTER.stop)])
    misses = [figure for figure, (before, after) in levels.items() if after > 1.1 * before]
    return ([name, str(residents.player_count), f"{missed_before:.3f} / {missed_after:.3f}",
             *(f"{before:.0f} / {after:.0f}" for before, after in levels.values()), f"{stolen_ms:.0f}"],
            misses + ["missed_refreshes"] * (missed_after > missed_before + 0.05))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--output", type=Path, required=True, help="A new directory")
    parser.add_argument("--triggers", nargs="+", choices=TRIGGERS, default=list(TRIGGERS))
    parser.add_argument("--runs", type=int, default=3, help="Of each trigger")
    parser.add_argument("--players", type=int, help="Default: from a calibration run")
    parser.add_argument("--edge-toml", default="", help="Further keys of the edge")
    arguments = parser.parse_args()
    if len(ALLOWED_CORES) < 4:
        parser.error(f"the affinity mask has {len(ALLOWED_CORES)} cores, and the runs need 4")
    player_count = arguments.players or calibrate_player_count(arguments.program, arguments.output, arguments.edge_toml)
    residents = PlayerGroup("residents", player_count, OTHER_CORES)
    return print_table(["Trigger", "Players", "Missed %", "Bytes per frame", "CPU %", "Tap p50, ms", "Stolen, ms",
                        "Missed limits"],
                       (run_trigger(arguments, residents, name, run_number)
                        for run_number in range(1, arguments.runs + 1) for name in arguments.triggers))


if __name__ == "__main__":
    sys.exit(main())
