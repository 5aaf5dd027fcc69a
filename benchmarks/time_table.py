#!/usr/bin/env python3
"""Prints Markdown tables of where a run on several hosts spent its time, from its report and sample_host.py."""

import argparse
import json
import math
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path
from typing import Any

REQUEST_NAMES = {"join_time_ms": "Join to first frame", "ack_latency_ms": "Input to acknowledgement",
                 "tap_latency_ms": "Tap to display", "pose_age_ms": "Pose to display",
                 "overlap_ms": "Handover request to switch", "freeze_ms": "Handover freeze",
                 "recovery_ms": "Recovery"}
PROGRAM_NAMES = {"logic": "logic", "edge": "edge", "player": "loadgen"}
WORST_HOST_COUNT = 3


@dataclass
class Host:
    role: str
    report: dict[str, Any]
    ready_s: float
    changes: Counter[str]

    def get_percent(self, *names: str) -> float:
        """Returns the sum of these times as a share of the time of all cores."""
        total_s = sum(value for name, value in self.changes.items() if name.startswith("cpu."))
        return 100 * sum(self.changes[name] for name in names) / total_s

    def get_busy_percent(self) -> float:
        return 100 - self.get_percent("cpu.idle", "cpu.iowait", "cpu.steal")

    def get_mean_ms(self, histogram_name: str) -> float:
        count = self.changes[f"{histogram_name}_seconds_count"]
        return 1000 * self.changes[f"{histogram_name}_seconds_sum"] / count if count else math.nan

    def get_relay_hold_time_ms(self) -> float:
        return float(self.report["usage"].get("relay_hold_time_max_ms", math.nan))

    def get_totals(self) -> Any:
        return self.report["players" if self.role == "player" else "servers"]

    def count_missed_refreshes(self) -> int:
        return int(sum(self.get_totals()["missed_refreshes"].values()))

    def get_missed_percent(self) -> float:
        total_count: int = self.get_totals()["frame_count"] + self.count_missed_refreshes()
        return 100 * self.count_missed_refreshes() / total_count if total_count else math.nan

    def split_time(self) -> list[float]:
        program = PROGRAM_NAMES[self.role]
        own_percents = [self.get_percent(f"{program}.user"), self.get_percent(f"{program}.system"),
                        self.get_percent("run.user", "run.system")]
        return [*own_percents, self.get_busy_percent() - sum(own_percents), self.get_percent("cpu.iowait"),
                self.get_percent("cpu.steal"), self.get_percent("cpu.idle"), self.get_percent(f"{program}.run_queue")]


def find_role(host_report: dict[str, Any]) -> str:
    """Each host must have only one role."""
    cpu_seconds: dict[str, float] = host_report["cpu_seconds"]
    return max(PROGRAM_NAMES, key=lambda role: cpu_seconds[PROGRAM_NAMES[role]])


def find_percentile(bins: list[tuple[float, int]], percent: float) -> float:
    """Returns the nearest-rank percentile of sorted (value, count) pairs, or NaN if there are none."""
    ranks = list(accumulate(count for _, count in bins))
    return next((value for (value, _), rank in zip(bins, ranks) if rank >= percent / 100 * ranks[-1]), math.nan)


def format_cell(value: float | str) -> str:
    if isinstance(value, str):
        return value
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def print_table(header: list[str], rows: Iterable[list[Any]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print(f"| {' | '.join(map(format_cell, row))} |")
    print()


def print_requests(report: dict[str, Any]) -> None:
    print_table(["Request, ms", "Median", "p90", "p99", "Slowest"],
                ([title, *(find_percentile(report["distributions"][name], percent) for percent in (50, 90, 99, 100))]
                 for name, title in REQUEST_NAMES.items() if report["distributions"].get(name)))


def print_phases(hosts: dict[str, list[Host]]) -> None:
    phases: list[tuple[str, str, Callable[[Host], float]]] = [
        ("logic", "Launch to ready, s", lambda host: host.ready_s),
        ("edge", "Launch to ready, s", lambda host: host.ready_s),
        ("logic", "Seal to commit, mean ms", lambda host: host.get_mean_ms("logic_commit_latency")),
        ("edge", "Request to the twin's first frame, mean ms", lambda host: host.get_mean_ms("edge_twin_lag")),
        ("edge", "Request to switch, mean ms", lambda host: host.get_mean_ms("edge_overlap")),
        ("edge", "Longest wait in the relay, ms", Host.get_relay_hold_time_ms),
        ("edge", "Missed refreshes, %", Host.get_missed_percent),
        ("player", "Missed refreshes, %", Host.get_missed_percent)]
    rows = []
    for role, title, get_value in phases:
        bins = sorted((value, 1) for value in map(get_value, hosts[role]) if not math.isnan(value))
        rows.append([role, title, *(find_percentile(bins, percent) for percent in (50, 90, 100))])
    print_table(["Hosts", "Phase", "Half of the hosts", "90%", "Last"], rows)


def print_time_shares(hosts: dict[str, list[Host]]) -> None:
    rows = []
    for role, role_hosts in hosts.items():
        first_count = len(role_hosts) if role == "logic" else math.ceil(0.9 * len(role_hosts))
        for title, group in (("first", role_hosts[:first_count]), ("last", role_hosts[first_count:])):
            if group:
                columns = zip(*(host.split_time() for host in group))
                rows.append([f"{role}, {title} {len(group)}", *(round(sum(cells) / len(group), 1) for cells in columns),
                             sum(host.count_missed_refreshes() for host in group)])
    print_table(["Hosts, % of their cores", "Computing", "System calls", "Relay", "Other programs and interrupts",
                 "Disk wait", "Stolen", "Idle", "Threads waiting for a core", "Missed refreshes"], rows)


def print_last_hosts(hosts: dict[str, list[Host]]) -> None:
    rows = []
    for role in ("edge", "player"):
        for host in [hosts[role][len(hosts[role]) // 2], *hosts[role][-WORST_HOST_COUNT:]]:
            causes = Counter(host.get_totals()["missed_refreshes"]).most_common(1)
            rows.append([f"{role}, rank {hosts[role].index(host) + 1}", host.get_missed_percent(),
                         causes[0][0] if causes else "", host.get_totals()["frame_count"], host.get_busy_percent(),
                         host.get_percent("cpu.steal"), host.report["usage"]["stolen_percent_max"]])
    print_table(["Host", "Missed, %", "Main cause", "Frames", "Busy, %", "Stolen, %", "In its worst second"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the merged report.json")
    parser.add_argument("outputs", type=Path, nargs="+", help="the hosts' output directories")
    arguments = parser.parse_args()
    report = json.loads(arguments.report.read_text())
    host_reports = {host["name"]: host for host in report["hosts"]}
    hosts: dict[str, list[Host]] = {role: [] for role in PROGRAM_NAMES}
    for directory in arguments.outputs:
        sample = json.loads((directory / "host-sample.json").read_text())
        host_report = host_reports[sample["name"]]
        role = find_role(host_report)
        hosts[role].append(Host(role, host_report, sample["ready_s"] or math.inf, Counter(sample["changes"])))
    for role_hosts in hosts.values():
        role_hosts.sort(key=Host.count_missed_refreshes)
    print_requests(report)
    print_phases(hosts)
    print_time_shares(hosts)
    print_last_hosts(hosts)


if __name__ == "__main__":
    main()
