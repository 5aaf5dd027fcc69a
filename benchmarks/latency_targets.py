#!/usr/bin/env python3
"""Plays a generated rush hour under each condition that has a latency target, and prints one line per run.

Exits with 1 unless every run meets its condition's limits, keeps its promises and passes its guards.
"""

import argparse
import csv
import json
import random
import re
import shutil
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from failure_figures import Figures, measure_evacuations, measure_recoveries
from radio_conditions import create_argument_parser, play_scenario

FAULT_START_S = 10
FAULT_INTERVAL_S = 4
SERVERS_PER_SITE = 5
VOTER_COUNT = 4
THEFT_INTERVAL_S = 30
COMMON_FIGURES = ["handover_count", "freeze_p99_ms", "missed_refreshes_percent", "ungated_switch_count",
                  "loadgen_lag_p99_ms"]


@dataclass(frozen=True)
class Run:
    """The input of a condition's functions."""

    scenario_directory: Path
    result_directory: Path
    duration_s: int
    seed: int


@dataclass(frozen=True)
class Condition:
    upper_limits: dict[str, float]
    link: dict[str, float] = field(default_factory=dict)
    root_toml: str = ""
    player_count: int | None = None
    # May change the scenario's tables. Returns the TOML to append.
    prepare_scenario: Callable[[Run], str] = lambda run: ""
    # Returns further figures from the history.
    measure_history: Callable[[Run], Figures] | None = None
    reported_figures: tuple[str, ...] = ()
    # The guards and promises that the condition itself contradicts. upper_limits replaces them.
    replaced_checks: tuple[str, ...] = ()
    needs_head_motion: bool = False
    generator_options: tuple[str, ...] = ()


def format_table(name: str, **values: float | str) -> str:
    return f"[[{name}]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())


def add_edge_failures(run: Run) -> str:
    """Alternately kills and cuts off an edge that has an overlap in progress."""
    times_s = range(FAULT_START_S, run.duration_s - FAULT_INTERVAL_S, FAULT_INTERVAL_S)
    return "".join(format_table("faults", at_s=time_s, action=("kill", "isolate")[index % 2],
                                target="edge:handover_source", duration_s=FAULT_INTERVAL_S / 2)
                   for index, time_s in enumerate(times_s))


def add_short_pauses(run: Run) -> str:
    """Pauses each edge once, so that no client has learned the pause."""
    with (run.scenario_directory / "sites.csv").open(newline="") as file:
        site_ids = [site["site_id"] for site in csv.DictReader(file)]
    interval_s = (run.duration_s - FAULT_START_S - FAULT_INTERVAL_S) / len(site_ids)
    return "".join(format_table("faults", at_s=FAULT_START_S + index * interval_s, action="pause",
                                target=f"edge:{site_id}", duration_s=0.08) for index, site_id in enumerate(site_ids))


def add_siblings(run: Run) -> list[dict[str, str]]:
    """Gives each site several servers, named SITE-1 and so on. Returns the sites."""
    sites_path = run.scenario_directory / "sites.csv"
    with sites_path.open(newline="") as file:
        sites = list(csv.DictReader(file))
    with sites_path.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(sites[0]))
        writer.writeheader()
        writer.writerows(site | {"site_id": f"{site['site_id']}-{number}"}
                         for site in sites for number in range(1, SERVERS_PER_SITE + 1))
    return sites


def add_stalling_servers(run: Run) -> str:
    """Pauses a tenth of all servers for half of the time, at most one per site."""
    sites = add_siblings(run)
    stalled_sites = random.Random(run.seed).sample(sites, max(2, round(len(sites) * SERVERS_PER_SITE / 10)))
    stalls_ms = [100 + 200 * index // (len(stalled_sites) - 1) for index in range(len(stalled_sites))]
    return "".join(format_table("node_stalls", target=f"edge:{site['site_id']}-1", stall_ms=stall_ms,
                                period_s=2 * stall_ms / 1000, start_s=FAULT_START_S)
                   for site, stall_ms in zip(stalled_sites, stalls_ms))


def add_stolen_time(run: Run) -> str:
    """Takes 10 to 50% of the CPU time of every server and voter, in pauses of 10 to 100 ms and bursts of 1 to 5 s."""
    generator = random.Random(run.seed)
    targets = [f"edge:{site['site_id']}-{number}" for site in add_siblings(run)
               for number in range(1, SERVERS_PER_SITE + 1)]
    targets += [f"logic:{number}" for number in range(1, VOTER_COUNT + 1)]
    tables = []
    for target in targets:
        end_s = 0.0
        while (start_s := end_s + generator.expovariate(1 / THEFT_INTERVAL_S)) < run.duration_s - 1:
            end_s = min(start_s + generator.uniform(1, 5), run.duration_s)
            stall_ms = 10 ** generator.uniform(1, 2)
            tables.append(format_table("node_stalls", target=target, stall_ms=stall_ms, start_s=start_s, end_s=end_s,
                                       period_s=stall_ms / 1000 / generator.uniform(0.1, 0.5)))
    return "".join(tables)


def measure_edge_costs(report: dict[str, Any]) -> Figures:
    """Returns nothing for a simulated run. Compare edge_us_per_frame with a run of another program."""
    if "edge_totals" not in report:
        return {}
    second_count = report["edge_totals"].get("second_frame_count", 0)
    return {"extra_frames_percent":
            round(100 * second_count / (report["edge_totals"]["rendered_frame_count"] - second_count), 1),
            "edge_us_per_frame": round(1e6 * report["cpu_seconds"]["edge"] / report["frames_displayed"], 1)}


FRESH_POSE_LIMITS: dict[str, float] = {"pose_age_p99_ms": 53, "handover_pose_age_p99_ms": 53}
COST_FIGURES = ("extra_frames_percent", "edge_us_per_frame", "bytes_per_frame", "tap_latency_p99_ms")
# The guards of docs/definitions.md apply without faults. A fault condition still has to pass each one that its fault
# does not contradict. Every recovery from a dead edge is an ungated switch, that edge still counts as the closest site,
# and the handovers to it are cancelled.
DEAD_EDGE_GUARDS = ("ungated_switch_percent", "overdue_percent", "handover_completed_percent")
CONDITIONS = {
    "edge-failures": Condition(
        {"recovery_p99_ms": 117, "overlap_recovery_p99_ms": 67, "freeze_p99_ms": 0},
        prepare_scenario=add_edge_failures, measure_history=lambda run: measure_recoveries(run.result_directory),
        reported_figures=("recovery_count", "recovery_max_ms", "overlap_recovery_count", *DEAD_EDGE_GUARDS),
        replaced_checks=DEAD_EDGE_GUARDS),
    "short-pauses": Condition(
        {"ungated_switch_outside_overlaps_count": 0},
        prepare_scenario=add_short_pauses, measure_history=lambda run: measure_recoveries(run.result_directory),
        reported_figures=("recovery_p99_ms", "cancelled_recovery_count")),
    "stalling-servers": Condition(
        {"missed_refreshes_percent": 0.15, "settled_missed_refreshes_percent": 0.05, "healthy_freeze_p99_ms": 0},
        prepare_scenario=add_stalling_servers,
        measure_history=lambda run: measure_evacuations(run.result_directory, run.scenario_directory),
        reported_figures=("evacuation_freezes_ms", "evacuation_duration_s", "stalling_arrival_count"),
        # upper_limits has this condition's own limits on missed refreshes.
        replaced_checks=("missed_refreshes_percent",)),
    "stolen-time": Condition(
        {"freeze_p99_ms": 0}, {"base_delay_ms": 5, "jitter_ms": 1.5}, prepare_scenario=add_stolen_time,
        reported_figures=("frozen_handover_count", "handover_completed_percent", *COST_FIGURES)),
    "long-path": Condition(FRESH_POSE_LIMITS | {"freeze_p999_ms": 0, "extra_frames_percent": 15},
                           {"base_delay_ms": 7}, reported_figures=COST_FIGURES),
    "blackouts": Condition(FRESH_POSE_LIMITS | {"freeze_p99_ms": 0}, {"handover_blackout_ms": 40},
                           reported_figures=COST_FIGURES),
    "loss-bursts": Condition({"pose_age_p50_ms": 70, "freeze_p99_ms": 0},
                             {"base_delay_ms": 12, "loss_percent": 2, "loss_burst_ms": 20},
                             reported_figures=COST_FIGURES),
    "reprojection": Condition(
        {"displayed_view_error_p99_deg": 0.5, "uncovered_frames_percent": 1, "freeze_p99_ms": 0},
        {"handover_blackout_ms": 40}, root_toml='client.reprojection = "equirectangular"', needs_head_motion=True,
        # The guard on the view error is that of the synthetic head.
        reported_figures=("view_error_p99_deg", *COST_FIGURES), replaced_checks=("view_error_p99_deg",)),
    "h264": Condition(
        {"tap_latency_p99_ms": 120, "freeze_p99_ms": 0, "pose_age_p99_ms": 50, "predicted_frames_percent": 0.5},
        player_count=40,
        generator_options=("--site-count=4", "--handovers-per-s=2"),
        root_toml='edge = {codec = "h264", bitrate_kbit_per_s = 3000, frame_scale = 5}',
        reported_figures=COST_FIGURES,
        # The guard on bytes is that of the reference profile.
        replaced_checks=("bytes_per_frame",)),
}


def generate_scenario(arguments: argparse.Namespace, condition: Condition, run: Run) -> Path:
    subprocess.run([arguments.program, "scenario", "generate", "rush-hour", "--output", run.scenario_directory,
                    f"--players={min(condition.player_count or arguments.players, arguments.players)}",
                    f"--seed={run.seed}", f"--duration={run.duration_s}", *condition.generator_options],
                   check=True, stdout=subprocess.DEVNULL)
    scenario_path = run.scenario_directory / "scenario.toml"
    text = scenario_path.read_text()
    for key, value in condition.link.items():
        text = re.sub(rf"(?m)^{key} = .*\n", "", text).replace("[link]\n", f"[link]\n{key} = {value}\n")
    if condition.needs_head_motion:
        text = f"head_motion_file = {json.dumps(str(arguments.head_motion_file.resolve()))}\n{text}"
    scenario_path.write_text(f"{condition.root_toml}\n{text}\n{condition.prepare_scenario(run)}")
    return scenario_path


def list_misses(condition: Condition, report: dict[str, Any]) -> list[str]:
    failed_checks = [name for name, violations in report["violations"].items() if violations["count"] > 0]
    failed_checks += [name for name, guard in report["real_conditions_guards"].items() if not guard["has_passed"]]
    return [name for name in failed_checks if name not in condition.replaced_checks] + [
        name for name, limit in condition.upper_limits.items()
        if report.get(name) is None or report[name] > limit]


def run_condition(arguments: argparse.Namespace, name: str, seed: int) -> tuple[str, bool]:
    """Returns the run's line, and whether it has missed a limit."""
    condition = CONDITIONS[name]
    directory = arguments.output_directory / f"{name}-{seed}"
    run = Run(directory / "scenario", directory / "result", arguments.duration, seed)
    has_history = arguments.keep_history or condition.measure_history is not None
    report = play_scenario(argparse.Namespace(**vars(arguments) | {"keep_history": has_history}),
                           generate_scenario(arguments, condition, run), run.result_directory)
    report |= measure_edge_costs(report)
    if condition.measure_history:
        report |= condition.measure_history(run)
        if not arguments.keep_history:
            shutil.rmtree(run.result_directory / "history")
    misses = list_misses(condition, report)
    figure_names = dict.fromkeys([*condition.upper_limits, *condition.reported_figures, *COMMON_FIGURES])
    figures = " ".join(f"{figure_name}={report.get(figure_name)}" for figure_name in figure_names)
    label = f"{name} (simulated)" if arguments.simulate else name
    return f"{label} seed={seed} {figures} missed_limits={','.join(misses) or 'none'}", bool(misses)


def main() -> int:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--players", type=int, default=2000)
    parser.add_argument("--duration", type=int, default=60, help="seconds")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--conditions", nargs="+", choices=CONDITIONS, default=list(CONDITIONS))
    parser.add_argument("--head-motion-file", type=Path, help="a recorded head; see docs/scenarios.md")
    arguments = parser.parse_args()
    if not arguments.head_motion_file and any(CONDITIONS[name].needs_head_motion for name in arguments.conditions):
        parser.error("the condition reprojection needs --head-motion-file")
    has_miss = False
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for future in [executor.submit(run_condition, arguments, name, seed)
                       for name in arguments.conditions for seed in arguments.seeds]:
            line, has_run_missed = future.result()
            print(line, flush=True)
            has_miss |= has_run_missed
    return int(has_miss)


if __name__ == "__main__":
    sys.exit(main())
