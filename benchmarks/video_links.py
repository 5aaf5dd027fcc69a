#!/usr/bin/env python3
"""Hands H.264 streams of 3 Mbit/s over on limited downlinks, and prints one table row per link.

Exits with 1 unless every run keeps its promises, completes 99% of its handovers and has at most 5% overdue.
"""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor

from radio_conditions import create_argument_parser, play_scenario, print_table
from video_handovers import H264_LIMITS, count_frozen_handovers, find_misses, write_street

COLUMNS = {"Handovers": "handover_count", "Completed %": "handover_completed_percent", "Overdue %": "overdue_percent",
           "Frozen": "frozen_count", "Freeze p99": "freeze_p99_ms", "Missed %": "missed_refreshes_percent",
           "Flicker p99": "flicker_p99", "Tap p99": "tap_latency_p99_ms", "Bytes": "bytes_per_frame"}


def run_link(arguments: argparse.Namespace, kbit_per_s: int, queue_packets: int) -> tuple[list[str], list[str]]:
    """Returns the row's cells and the names of the missed limits."""
    directory = arguments.output_directory / f"{kbit_per_s}-{queue_packets}"
    write_street(directory, "360p", arguments.players, arguments.duration, arguments.frame_scale)
    with open(directory / "scenario.toml", "a") as scenario:
        scenario.write(f"[link.downlink]\nbandwidth_kbit_per_s = {kbit_per_s}\nqueue_packets = {queue_packets}\n")
    report = play_scenario(arguments, directory / "scenario.toml", directory / "result")
    report["frozen_count"] = count_frozen_handovers(report)
    cells = [str(value) for value in (kbit_per_s, queue_packets, *(report[figure] for figure in COLUMNS.values()))]
    return cells, find_misses(report, report["exit_status"], H264_LIMITS | {"overdue_percent": 5})


def main() -> int:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--players", type=int, default=32, help="each hands over every 10 s")
    parser.add_argument("--duration", type=int, default=75, help="seconds")
    parser.add_argument("--frame-scale", type=int, default=5, help="5 is 640x360 px")
    parser.add_argument("--rates", type=int, nargs="+", default=[1500, 2500, 5000, 8000], help="kbit/s")
    parser.add_argument("--queues", type=int, nargs="+", default=[8, 32, 256], help="packets")
    arguments = parser.parse_args()
    header = ["Simulated kbit/s" if arguments.simulate else "kbit/s", "Queue", *COLUMNS, "Missed limits"]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        runs = [executor.submit(run_link, arguments, kbit_per_s, queue_packets)
                for kbit_per_s in arguments.rates for queue_packets in arguments.queues]
        return print_table(header, (run.result() for run in runs))


if __name__ == "__main__":
    sys.exit(main())
