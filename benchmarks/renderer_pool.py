#!/usr/bin/env python3
"""Plays emulated_engine on real processes and four cores. Exits with 1 if an experiment misses its limit.

Its renderers load for 3 s, complete each frame after 8 ms and take 200 ms to destroy.
"""

import argparse
import json
import os
import subprocess
import sys
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from load_harness import ALLOWED_CORES, LONGITUDE, REFRESHES_PER_S, Edge, LoadCluster, PlayerGroup, get_latitude

ENGINE_DELAYS = {"ENGINE_LOAD_MS": "3000", "ENGINE_LATENCY_MS": "8", "ENGINE_DESTRUCTION_MS": "200"}
MISSED_PERCENT_MAX = 0.05
ONSET_S = 14
DURATION_S = 25

Figures = dict[str, float]
# The join time, and the indexes of the first and the last site.
Route = tuple[float, int, int]


def run_street(program: Path, directory: Path, site_count: int, routes: Sequence[Route], duration_s: int,
               extra_toml: str = "") -> Figures:
    """Plays routes along sites that are 222 m apart, and returns the report."""
    tables = {
        "sites": ["site_id,latitude,longitude,max_sessions,backhaul_ms",
                  *(f"s{index},{get_latitude(index)},{LONGITUDE},400,2" for index in range(site_count))],
        "waypoints": ["player_id,time_s,latitude,longitude",
                      *(f"p{index},{time_s:.2f},{get_latitude(site_index)},{LONGITUDE}"
                        for index, (join_s, first_index, last_index) in enumerate(routes)
                        for time_s, site_index in ((join_s, first_index), (duration_s, last_index)))],
        "taps": ["player_id,start_s,end_s,taps_per_s",
                 *(f"p{index},{route[0]:.2f},{duration_s},1" for index, route in enumerate(routes))]}
    directory.mkdir(parents=True)
    for name, rows in tables.items():
        (directory / f"{name}.csv").write_text("\n".join(rows) + "\n")
    (directory / "scenario.toml").write_text(
        f'name = "{directory.name}"\nseed = 1\nduration_s = {duration_s}\nwarmup_s = 1\n'
        + "".join(f'{name}_file = "{name}.csv"\n' for name in tables) + extra_toml)
    with (directory / "run.log").open("w") as log:
        subprocess.run([program, "run", directory / "scenario.toml", "--output", directory / "run", "--history"],
                       stdout=log, stderr=log, check=False)
    report: Figures = json.loads((directory / "run/report.json").read_text())
    return report


def measure_handovers(program: Path, directory: Path) -> tuple[Figures, bool]:
    routes = [(0.2 * index, 5 * (index % 2), 5 * (1 - index % 2)) for index in range(48)]
    report = run_street(program, directory, 6, routes, 65)
    figures = {name: report[name] for name in ("handover_count", "handover_cancelled_count", "frozen_handover_count",
                                               "freeze_p99_ms", "missed_refreshes_percent", "pose_age_p99_ms")}
    return figures, (report["handover_count"] >= 200 and report["freeze_p99_ms"] == 0
                     and report["missed_refreshes_percent"] <= MISSED_PERCENT_MAX)


def measure_recoveries(program: Path, directory: Path) -> tuple[Figures, bool]:
    report = run_street(program, directory, 2, [(0.1 * index, 0, 0) for index in range(24)], 12,
                        '[[faults]]\nat_s = 8.0\naction = "kill"\ntarget = "edge:s0"\n')
    figures = {name: report[name] for name in ("recovery_count", "recovery_max_ms", "join_time_p99_ms")}
    return figures, report["recovery_count"] == 24 and report["recovery_max_ms"] <= 500


def play_on_one_edge(program: Path, directory: Path, edge: Edge,
                     groups: Sequence[PlayerGroup]) -> tuple[list[float], Figures, Figures]:
    """Returns the missed percentages of the first group from ONSET_S on, and the metrics then and at the end."""
    with ExitStack() as cleanup:
        cleanup.callback(os.sched_setaffinity, 0, ALLOWED_CORES)
        cluster = LoadCluster(program, directory, cleanup)
        cluster.start_servers([edge], [2, 3])
        cluster.start_players(groups, DURATION_S)
        metrics = []
        for time_s in (ONSET_S - 0.1, DURATION_S - 1):
            cluster.sleep_until(time_s)
            metrics.append(cluster.fetch_metrics(0))
        cluster.wait_for_players()
    refresh_count = (DURATION_S - 1 - ONSET_S) * REFRESHES_PER_S
    return [100 * max(0, 1 - sum(ONSET_S <= time_s < DURATION_S - 1 for time_s in times_s) / refresh_count)
            for times_s in cluster.read_display_times(groups[0].name).values()], metrics[0], metrics[1]


def measure_arrivals(program: Path, directory: Path) -> tuple[Figures, bool]:
    """The renderers compute on the edge's one core. A first run finds its capacity."""
    edge = Edge([0], extra_toml="render_serial_cost = 250")
    _, _, metrics = play_on_one_edge(program, directory / "capacity", edge, [PlayerGroup("probes", 20, [2])])
    residents = PlayerGroup("residents", round(0.85 * metrics["edge_capacity"]), [2], join_spread_s=8)
    missed_percents, before, after = play_on_one_edge(program, directory / "burst", edge,
                                                      [residents, PlayerGroup("arrivals", 50, [3], ONSET_S, 0)])
    missed_percent = sum(missed_percents) / len(missed_percents)
    return {"resident_count": before["edge_instances"], "capacity": before["edge_capacity"],
            "final_instance_count": after["edge_instances"],
            "missed_refreshes_percent": missed_percent}, missed_percent <= MISSED_PERCENT_MAX


def measure_fence(program: Path, directory: Path) -> tuple[Figures, bool]:
    """One worker encodes H.264, which limits its sessions. A session is served if it misses at most 5%."""
    edge = Edge([0, 1], extra_toml='codec = "h264"\nframe_scale = 3', worker_count=1)
    players = PlayerGroup("players", 40, [2, 3], join_spread_s=8, extra_toml='[edge]\ncodec = "h264"\nframe_scale = 3')
    figures: Figures = {}
    for fence_ms in (0, 4):
        os.environ["ENGINE_LATENCY_MS"] = str(fence_ms)
        missed_percents, _, _ = play_on_one_edge(program, directory / f"{fence_ms}ms", edge, [players])
        figures[f"served_count_at_{fence_ms}_ms"] = sum(percent <= 5 for percent in missed_percents)
    return figures, 0 < 0.9 * figures["served_count_at_0_ms"] <= figures["served_count_at_4_ms"]


EXPERIMENTS = {"handovers": measure_handovers, "recoveries": measure_recoveries, "arrivals": measure_arrivals,
               "fence": measure_fence}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="emulated_engine")
    parser.add_argument("--output", type=Path, required=True, help="A new directory")
    parser.add_argument("--experiments", nargs="+", choices=EXPERIMENTS, default=list(EXPERIMENTS))
    parser.add_argument("--synchronous", action="store_true", help="Use Renderer instead of AsyncRenderer")
    arguments = parser.parse_args()
    if len(ALLOWED_CORES) < 4:
        parser.error(f"the affinity mask has {len(ALLOWED_CORES)} cores, and the experiments need 4")
    results = []
    for name in arguments.experiments:
        os.environ.update(ENGINE_DELAYS, ENGINE_SYNCHRONOUS=str(int(arguments.synchronous)))
        figures, is_passed = EXPERIMENTS[name](arguments.program.resolve(), arguments.output / name)
        print(name, *(f"{key}={value:.4g}" for key, value in figures.items()), "pass" if is_passed else "FAIL",
              flush=True)
        results.append(is_passed)
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
