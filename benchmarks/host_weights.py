#!/usr/bin/env python3
"""Measures the speed of hosts, and writes a host list for `twinrender run --hosts` with weights in proportion."""

import argparse
import csv
import math
import multiprocessing
import os
import random
import statistics
import sys
import time
import zlib
from pathlib import Path

# The cores are about 60% busy, as in the city. Virtual machines that share a processor lose time only under load.
SLEEP_S = 0.0004
# Stolen time comes in stalls, which miss refreshes at any load, whereas a slow core only needs less load. A stolen
# share of 10% halves the speed.
STEAL_PENALTY = 10
EMPTY_SHARE_MAX = 0.1
# A lower weight would move too much load to the other hosts.
WEIGHT_MIN = 0.5


def measure_core(duration_s: float) -> float:
    """Alternates work and sleep as an edge does. Returns the work items per busy second."""
    data = bytes(random.Random(0).choices(range(16), k=20_000))
    work_times_s = []
    end_time = time.monotonic() + duration_s
    while (start_time := time.monotonic()) < end_time:
        zlib.compress(data)
        work_times_s.append(time.monotonic() - start_time)
        time.sleep(SLEEP_S)
    return 1 / statistics.mean(work_times_s)


def read_stolen_time_s() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def print_speed(arguments: argparse.Namespace) -> None:
    core_count = len(os.sched_getaffinity(0))
    initial_stolen_s = read_stolen_time_s()
    with multiprocessing.Pool(core_count) as pool:
        speed = sum(pool.map(measure_core, [arguments.duration] * core_count, chunksize=1))
    stolen_share = (read_stolen_time_s() - initial_stolen_s) / (arguments.duration * core_count)
    csv.writer(sys.stdout).writerow([arguments.name, arguments.address,
                                     round(speed / (1 + STEAL_PENALTY * stolen_share))])


def print_host_list(arguments: argparse.Namespace) -> None:
    """The fastest hosts get the logic nodes, the slowest tenth is omitted, and no weight exceeds the median's."""
    rows = [row for path in arguments.measurements for row in csv.reader(path.read_text().splitlines()) if row]
    rows.sort(key=lambda row: -float(row[2]))
    if len(rows) <= arguments.logic_hosts:
        sys.exit(f"error: {len(rows)} hosts were measured; expected more than --logic-hosts={arguments.logic_hosts}")
    districts = rows[arguments.logic_hosts:]
    median_speed = statistics.median(float(speed) for _, _, speed in districts)
    writer = csv.writer(sys.stdout)
    writer.writerow(["name", "address", "role", "weight"])
    writer.writerows([name, address, "logic", ""] for name, address, _ in rows[:arguments.logic_hosts])
    for name, address, speed in districts[:len(districts) - math.floor(EMPTY_SHARE_MAX * len(districts))]:
        writer.writerow([name, address, "district", f"{min(1, max(WEIGHT_MIN, float(speed) / median_speed)):.2f}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    measure = commands.add_parser("measure", help="print this host's speed; run it on all hosts at once")
    measure.add_argument("name")
    measure.add_argument("address")
    measure.add_argument("--duration", type=float, default=10, help="seconds")
    measure.set_defaults(run_command=print_speed)
    merge = commands.add_parser("merge", help="print the host list")
    merge.add_argument("measurements", type=Path, nargs="+", help="the output of `measure` on each host")
    merge.add_argument("--logic-hosts", type=int, default=17)
    merge.set_defaults(run_command=print_host_list)
    arguments = parser.parse_args()
    arguments.run_command(arguments)


if __name__ == "__main__":
    main()
