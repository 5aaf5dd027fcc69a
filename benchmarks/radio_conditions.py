#!/usr/bin/env python3
"""Plays a generated rush hour under each radio or machine condition, and prints one table row per run.

Exits with 1 unless every run keeps its promises, its guards and its condition's own limits.
"""

import argparse
import csv
import json
import re
import shutil
import subprocess
import sys
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

WARMUP_S = 20
COLUMNS = {"Handovers": "handover_count", "Freeze p99": "freeze_p99_ms", "Freeze p99.9": "freeze_p999_ms",
           "Missed %": "missed_refreshes_percent", "Bridged %": "blackouts_bridged_percent",
           "Tap p50": "tap_latency_p50_ms", "Tap p99": "tap_latency_p99_ms", "Pose age p99": "pose_age_p99_ms",
           "View error p99": "view_error_p99_deg", "Predicted %": "predicted_frames_percent",
           "Bytes": "bytes_per_frame", "Ungated": "ungated_switch_count"}


@dataclass(frozen=True)
class Condition:
    link: dict[str, float] = field(default_factory=dict)
    extra_toml: str = ""
    backhaul_range_ms: tuple[float, float] | None = None
    upper_limits: dict[str, float] = field(default_factory=dict)
    lower_limits: dict[str, float] = field(default_factory=dict)
    guards_key: str = "real_conditions_guards"


def create_blackout_condition(link: dict[str, float]) -> Condition:
    return Condition(link, upper_limits={"missed_refreshes_percent": 0.003},
                     lower_limits={"blackouts_bridged_percent": 99})


CONDITIONS = {
    "reference": Condition(upper_limits={"freeze_p999_ms": 0}, guards_key="guards"),
    "blackout-40": create_blackout_condition({"handover_blackout_ms": 40}),
    "blackout-26-88": create_blackout_condition({"handover_blackout_ms": 26, "handover_blackout_max_ms": 88}),
    "burst-packets": Condition({"base_delay_ms": 12, "loss_percent": 2, "loss_burst_packets": 4}),
    "burst-time": Condition({"base_delay_ms": 12, "loss_percent": 2, "loss_burst_ms": 20}),
    "backhaul": Condition(backhaul_range_ms=(2, 28)),
    "long-blackout-40": Condition({"base_delay_ms": 6, "handover_blackout_ms": 40}, backhaul_range_ms=(10, 24)),
    "wifi-stall": Condition({"stall_ms": 80, "stall_period_s": 1}),
    "edge-pause": Condition(extra_toml='[[node_stalls]]\ntarget = "edge:all"\nstall_ms = 40\nperiod_s = 2\n'),
}


def spread_backhauls(sites_path: Path, range_ms: tuple[float, float]) -> None:
    """Replaces the random backhauls by evenly spaced ones in the same order."""
    with sites_path.open(newline="") as file:
        sites = list(csv.DictReader(file))
    for rank, site in enumerate(sorted(sites, key=lambda site: float(site["backhaul_ms"]))):
        site["backhaul_ms"] = f"{range_ms[0] + (range_ms[1] - range_ms[0]) * rank / (len(sites) - 1):.1f}"
    with sites_path.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(sites[0]))
        writer.writeheader()
        writer.writerows(sites)


def generate_scenario(arguments: argparse.Namespace, condition: Condition, seed: int, directory: Path) -> Path:
    subprocess.run([arguments.program, "scenario", "generate", "rush-hour", "--output", directory, "--force",
                    f"--players={arguments.players}", f"--seed={seed}", f"--duration={arguments.duration}"],
                   check=True, stdout=subprocess.DEVNULL)
    scenario_path = directory / "scenario.toml"
    text = re.sub(r"(?m)^warmup_s = .*", f"warmup_s = {WARMUP_S}", scenario_path.read_text())
    for key, value in condition.link.items():
        text = re.sub(rf"(?m)^{key} = .*\n", "", text).replace("[link]\n", f"[link]\n{key} = {value}\n")
    root_keys = "".join(f"{assignment}\n" for assignment in arguments.set)
    scenario_path.write_text(f"{root_keys}{text}\n{condition.extra_toml}")
    if condition.backhaul_range_ms:
        spread_backhauls(directory / "sites.csv", condition.backhaul_range_ms)
    return scenario_path


def play_scenario(arguments: argparse.Namespace, scenario_path: Path, directory: Path) -> dict[str, Any]:
    """Returns the report."""
    if arguments.simulate:
        command = ["simulate", "--scenario", str(scenario_path), "--history", str(directory / "history"), "--force"]
    else:
        command = ["run", str(scenario_path), "--output", str(directory)] + ["--history"] * arguments.keep_history
    log_path = directory.with_suffix(".log")
    with log_path.open("w") as log:
        status = subprocess.run([arguments.program, *command], stdout=log, stderr=log).returncode
    if status not in (0, 1):
        raise RuntimeError(f"{command[0]} exited with status={status}; see {log_path}")
    if arguments.simulate:
        with (directory / "report.json").open("w") as file:
            subprocess.run([arguments.program, "check", directory, "--scenario", scenario_path, "--json"], stdout=file)
        if not arguments.keep_history:
            shutil.rmtree(directory / "history")
    report: dict[str, Any] = json.loads((directory / "report.json").read_text())
    return report | {"exit_status": status}


def list_misses(condition: Condition, report: dict[str, Any]) -> list[str]:
    upper_limits = {"freeze_p99_ms": 0} | condition.upper_limits
    misses = ["promises"] * report["exit_status"]
    misses += [name for name, guard in report[condition.guards_key].items() if not guard["has_passed"]]
    misses += [name for name, limit in upper_limits.items() if report[name] is None or report[name] > limit]
    misses += [name for name, limit in condition.lower_limits.items() if report[name] is None or report[name] < limit]
    return list(dict.fromkeys(misses))


def run_condition(arguments: argparse.Namespace, name: str, seed: int) -> tuple[list[str], list[str]]:
    """Returns the row's cells and the names of the missed limits."""
    directory = arguments.output_directory / f"{name}-{seed}"
    scenario_path = generate_scenario(arguments, CONDITIONS[name], seed, directory / "scenario")
    report = play_scenario(arguments, scenario_path, directory / "result")
    cells = ["" if report[figure] is None else f"{report[figure]:g}" for figure in COLUMNS.values()]
    return [name, str(seed), *cells], list_misses(CONDITIONS[name], report)


def create_argument_parser(description: str | None) -> argparse.ArgumentParser:
    """Returns a parser of the arguments that every caller of play_scenario() has."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("program", type=Path, help="the twinrender program")
    parser.add_argument("output_directory", type=Path, help="a new directory")
    parser.add_argument("--simulate", action="store_true", help="use virtual time instead of real processes")
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs; real processes disturb each other")
    parser.add_argument("--keep-history", action="store_true", help="write the history tables of each run")
    return parser


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--players", type=int, default=2000)
    parser.add_argument("--duration", type=int, default=80, help=f"seconds, with {WARMUP_S} of warm-up")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--conditions", nargs="+", choices=CONDITIONS, default=list(CONDITIONS))
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                        help="a scenario key in TOML, such as client.latency_budget_ms=50")
    return parser.parse_args()


def print_row(cells: list[str]) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def print_table(header: list[str], results: Iterable[tuple[list[str], list[str]]]) -> int:
    """results holds each row's cells and missed limits. Returns the exit status, which is 1 after any miss."""
    print_row(header)
    print_row(["---"] * len(header))
    miss_count = 0
    for cells, misses in results:
        print_row([*cells, ", ".join(misses) or "none"])
        miss_count += len(misses)
    return 1 if miss_count else 0


def main() -> int:
    arguments = parse_arguments()
    header = ["Simulated condition" if arguments.simulate else "Condition", "Seed", *COLUMNS, "Missed limits"]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        runs = [executor.submit(run_condition, arguments, name, seed)
                for name in arguments.conditions for seed in arguments.seeds]
        return print_table(header, (run.result() for run in runs))


if __name__ == "__main__":
    sys.exit(main())
