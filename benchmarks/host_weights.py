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

SLEEP_S = 0.002
# A shorter delay of a wake-up is ordinary scheduling.
STALL_MIN_S = 0.005
# A stall misses refreshes at any load, whereas a slow core only needs less load. Stalls during 10% of the time halve
# the speed.
STALL_PENALTY = 10
EMPTY_SHARE_MAX = 0.1
WEIGHT_MIN = 0.1


def measure_core(duration_s: float) -> float:
    """Alternates work and sleep as an edge does. Returns the work items per second, less the penalty for stalls."""
    data = bytes(random.Random(0).choices(range(16), k=20_000))
    work_times_s = []
    stalled_s = 0.0
    end_time = time.monotonic() + duration_s
    while (start_time := time.monotonic()) < end_time:
        zlib.compress(data)
        work_times_s.append(time.monotonic() - start_time)
        time.sleep(SLEEP_S)
        delay_s = time.monotonic() - start_time - SLEEP_S
        stalled_s += delay_s if delay_s >= STALL_MIN_S else 0
    return 1 / statistics.median(work_times_s) / (1 + STALL_PENALTY * stalled_s / duration_s)


def print_speed(arguments: argparse.Namespace) -> None:
    core_count = len(os.sched_getaffinity(0))
    with multiprocessing.Pool(core_count) as pool:
        speed = sum(pool.map(measure_core, [arguments.duration] * core_count, chunksize=1))
    csv.writer(sys.stdout).writerow([arguments.name, arguments.address, round(speed)])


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
    measure = commands.add_parser("measure", help="print this host's name, address and speed")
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
