#!/usr/bin/env python3
"""Replay recorded links, and print the missed refreshes beside the bound that each trace allows.

Players ride along a street with a site every 200 m. Each one sees the whole trace once, from its own offset.
"""
import argparse
import csv
import json
import math
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from trace_bound import TICK_MS, RoundTripTrace, Trace, compute_bound, read_trace

WARMUP_S = 5
SITE_SPACING_M = 200
SPEED_M_PER_S = 10
METERS_PER_DEGREE = 111_195
MAHIMAHI_DELAY_MS = 8


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("program", type=Path, help="the twinrender program")
    parser.add_argument("traces", type=Path, nargs="+", help="round-trip tables (.csv) and Mahimahi downlink traces")
    parser.add_argument("--real", action="store_true", help="run real processes instead of the simulator")
    parser.add_argument("--players", type=int, default=10, help="players per trace")
    parser.add_argument("--seed", type=int, default=1, help="the scenario's seed")
    parser.add_argument("--codec", default="inter", help="the edges' codec")
    parser.add_argument("--frame-bytes", type=int, default=850, help="the oracle's mean frame on the wire")
    parser.add_argument("--queue-packets", type=int, default=256, help="the queue of a Mahimahi link")
    parser.add_argument("--budget-ms", type=int, default=110, help="the most lead that the oracle may add")
    return parser.parse_args()


def write_scenario(directory: Path, trace_path: Path, trace: Trace, arguments: argparse.Namespace) -> Path:
    duration_s = WARMUP_S + math.ceil(trace.period_ms / 1000) + 1
    length_m = SPEED_M_PER_S * duration_s
    players = range(arguments.players)
    tables = {
        "sites": ["site_id,latitude,longitude,max_sessions,backhaul_ms"]
        + [f"s{index},0,{index * SITE_SPACING_M / METERS_PER_DEGREE},1000,{1 + index * 3 % 8}"
           for index in range(length_m // SITE_SPACING_M + 3)],
        "waypoints": ["player_id,time_s,latitude,longitude"]
        + [f"p{index},{time_s},0,{(SITE_SPACING_M * index / len(players) + offset_m) / METERS_PER_DEGREE}"
           for index in players for time_s, offset_m in ((0, 0), (duration_s, length_m))],
        "taps": ["player_id,start_s,end_s,taps_per_s"] + [f"p{index},0,{duration_s},1" for index in players],
    }
    for name, lines in tables.items():
        (directory / f"{name}.csv").write_text("\n".join(lines) + "\n")
    quoted_path = json.dumps(str(trace_path.resolve()))
    link_lines = [f"base_delay_ms = 0\nround_trip_file = {quoted_path}"] if isinstance(trace, RoundTripTrace) else [
        f"base_delay_ms = {MAHIMAHI_DELAY_MS}\nqueue_packets = {arguments.queue_packets}",
        f"[link.downlink]\nmahimahi_file = {quoted_path}"]
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text("\n".join([
        f'name = "recorded-drive"\nseed = {arguments.seed}\nduration_s = {duration_s}\nwarmup_s = {WARMUP_S}',
        *(f'{name}_file = "{name}.csv"' for name in tables),
        f"[edge]\ncodec = {json.dumps(arguments.codec)}",
        "[link]\ndelay_per_km_ms = 0\njitter_ms = 0\nloss_percent = 0",
        f"trace_stagger_s = {trace.period_ms / 1000 / len(players)}", *link_lines, ""]))
    return scenario_path


def read_table(history_directory: Path, table: str) -> Iterator[dict[str, str]]:
    for path in sorted(history_directory.glob(f"{table}*.csv")):
        with path.open() as file:
            yield from csv.DictReader(file)


def measure_trace(trace_path: Path, directory: Path, arguments: argparse.Namespace) -> list[str]:
    """Return the cells of the row of trace_path."""
    trace = read_trace(trace_path, MAHIMAHI_DELAY_MS, arguments.frame_bytes)
    scenario_path = write_scenario(directory, trace_path, trace, arguments)
    history_directory = directory / "result" / "history"
    command: list[str | Path] = (
        ["run", scenario_path, "--output", history_directory.parent, "--history"] if arguments.real else
        ["simulate", "--scenario", scenario_path, "--history", history_directory])
    result = subprocess.run([arguments.program.resolve(), *command], capture_output=True, text=True)
    # Status 1 is a violated promise, which a freeze is.
    if result.returncode not in (0, 1):
        sys.exit(f"{command[0]} exited with status {result.returncode}: {result.stderr}")

    refresh_count = round(trace.period_ms / TICK_MS)
    display_times_ms: dict[str, list[float]] = {}
    pose_ages_ms = []
    for row in read_table(history_directory, "frames"):
        if 0 <= int(row["display_us"]) / 1000 - 1000 * WARMUP_S < refresh_count * TICK_MS:
            display_times_ms.setdefault(row["player_id"], []).append(int(row["display_us"]) / 1000)
            pose_ages_ms.append((int(row["display_us"]) - int(row["pose_us"])) / 1000)
    missed_count = arguments.players * refresh_count - len(pose_ages_ms)
    gap_ms = max(end - start for times in display_times_ms.values() for start, end in zip(times, times[1:]))
    bounds = [sum(compute_bound(trace, 1000 * WARMUP_S + trace.period_ms * index / arguments.players, refresh_count,
                                arguments.budget_ms, needs_pose) for index in range(arguments.players))
              for needs_pose in (True, False)]
    recoveries = [row for row in read_table(history_directory, "handovers") if row["kind"] == "recovery"]
    return [trace_path.name, str(arguments.players * refresh_count), str(missed_count), str(bounds[0]),
            f"{missed_count / bounds[0]:.2f}" if bounds[0] else "-", str(bounds[1]), f"{gap_ms - TICK_MS:.0f}",
            f"{sorted(pose_ages_ms)[len(pose_ages_ms) * 99 // 100]:.0f}",
            str(sum(row["outcome"] == "completed" for row in recoveries)), str(len(recoveries))]


def main() -> None:
    arguments = parse_arguments()
    columns = ["Trace", "Refreshes", "Missed", "Bound", "Ratio", "Bound with stale poses", "Longest freeze, ms",
               "Pose age p99, ms", "Ungated switches", "Recovery attempts"]
    print("Real processes" if arguments.real else "Simulated", end="\n\n")
    for cells in (columns, ["---"] * len(columns)):
        print("|", " | ".join(cells), "|")
    for trace_path in arguments.traces:
        with tempfile.TemporaryDirectory() as directory:
            print("|", " | ".join(measure_trace(trace_path, Path(directory), arguments)), "|", flush=True)


if __name__ == "__main__":
    main()
