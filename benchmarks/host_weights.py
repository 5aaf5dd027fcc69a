#!/usr/bin/env python3
"""Prints a host list for `twinrender run --hosts`, weighted by the CPU time that each host lost in earlier runs."""

import argparse
import csv
import json
import statistics
import sys
from collections import defaultdict
from pathlib import Path

# Stolen time comes in stalls, which cost more than their share. This much halves a host's weight.
HALVING_STOLEN_PERCENT = 25
EMPTY_SHARE_MAX = 0.1


def read_stolen_percents(report_paths: list[Path]) -> dict[str, float]:
    samples: dict[str, list[float]] = defaultdict(list)
    for path in report_paths:
        for host in json.loads(path.read_text())["hosts"]:
            if host["usage"]:
                samples[host["name"]].append(host["usage"]["stolen_percent"])
    return {name: statistics.mean(values) for name, values in samples.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", type=Path, help="the list of all hosts")
    parser.add_argument("reports", type=Path, nargs="+", help="report.json of runs that together used every host")
    arguments = parser.parse_args()
    with arguments.hosts.open(newline="", encoding="utf-8-sig") as file:
        hosts = list(csv.DictReader(file, skipinitialspace=True))
    stolen_percents = read_stolen_percents(arguments.reports)
    if missing_names := [host["name"] for host in hosts if host["name"] not in stolen_percents]:
        sys.exit(f"error: no report has the usage of {', '.join(missing_names)}")
    # The logic nodes get the best hosts, and the worst tenth of the district hosts is omitted.
    roles = sorted((host["role"] for host in hosts), key=["logic", "edge", "district"].index)
    del roles[len(roles) - int(EMPTY_SHARE_MAX * roles.count("district")):]
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["name", "address", "role", "weight"])
    for role, host in zip(roles, sorted(hosts, key=lambda host: stolen_percents[host["name"]])):
        weight = 1 / (1 + stolen_percents[host["name"]] / HALVING_STOLEN_PERCENT)
        writer.writerow([host["name"], host["address"], role, f"{weight:.2f}"])


if __name__ == "__main__":
    main()
