#!/usr/bin/env python3
"""Prints a host list for `twinrender run --hosts`, weighted by each host's speed and stolen time in earlier runs."""

import argparse
import csv
import json
import math
import statistics
import sys
from dataclasses import dataclass
from pathlib import Path

# Stolen time comes in stalls, which cost more than their share. This much halves a host's weight.
HALVING_STOLEN_PERCENT = 25
# Hosts that lost more are omitted, up to EMPTY_SHARE_MAX of the hosts without logic nodes.
STOLEN_PERCENT_MAX = 10
EMPTY_SHARE_MAX = 0.1


@dataclass
class Measurement:
    stolen_percent: float
    relative_speed: float

    def compute_weight(self) -> float:
        """Only about half of a difference in speed lasts until the next run."""
        return math.sqrt(self.relative_speed) / (1 + self.stolen_percent / HALVING_STOLEN_PERCENT)


def read_measurements(report_path: Path) -> dict[str, Measurement]:
    """A host's speed is the frames of its servers and players per CPU second. A host without frames gets the median."""
    hosts = [host for host in json.loads(report_path.read_text())["hosts"] if host["usage"]]
    speeds = {}
    for host in hosts:
        if frame_count := host["players"]["frame_count"] + host["servers"]["frame_count"]:
            speeds[host["name"]] = frame_count / (host["cpu_seconds"]["edge"] + host["cpu_seconds"]["loadgen"])
    median = statistics.median(speeds.values())
    return {host["name"]: Measurement(host["usage"]["stolen_percent"], speeds.get(host["name"], median) / median)
            for host in hosts}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", type=Path, help="the list of all hosts")
    parser.add_argument("reports", type=Path, nargs="+",
                        help="report.json of runs that together used every host, the latest last")
    arguments = parser.parse_args()
    with arguments.hosts.open(newline="", encoding="utf-8-sig") as file:
        hosts = list(csv.DictReader(file, skipinitialspace=True))
    measurements = {name: value for path in arguments.reports for name, value in read_measurements(path).items()}
    if missing_names := [host["name"] for host in hosts if host["name"] not in measurements]:
        sys.exit(f"error: no report has the usage of {', '.join(missing_names)}")
    # The logic nodes get the best hosts. Players can leave a slow server, but not a slow host of their own.
    roles = sorted((host["role"] for host in hosts), key=["logic", "player", "edge", "district"].index)
    hosts.sort(key=lambda host: measurements[host["name"]].stolen_percent)
    for _ in range(int(EMPTY_SHARE_MAX * (len(roles) - roles.count("logic")))):
        if measurements[hosts[-1]["name"]].stolen_percent > STOLEN_PERCENT_MAX:
            hosts.pop()
    hosts.sort(key=lambda host: -measurements[host["name"]].compute_weight())
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["name", "address", "role", "weight"])
    for role, host in zip(roles, hosts):
        writer.writerow([host["name"], host["address"], role, f"{measurements[host['name']].compute_weight():.2f}"])


if __name__ == "__main__":
    main()
