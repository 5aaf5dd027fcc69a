#!/usr/bin/env python3
"""Measures handovers with inter-frame video on real processes, and prints one row per run. It needs about 32 cores.

reference  The rush hour with the default codec, repeated until enough handovers are pooled. Every frame is verified.
360p       H.264 at 640x360 px and 3 Mbit/s. ffmpeg decodes one player's streams.
720p       H.264 at 1280x720 px and 8 Mbit/s. One more player times twinrender_client_get_frame() in the client library.

A name that ends in -loss adds 1% of loss in bursts of 4 datagrams. Exits with 1 if a run misses a limit.
"""

import argparse
import json
import math
import subprocess
import sys
from pathlib import Path
from typing import Any

from client_probe import measure_get_frame_us

CASE_NAMES = ("reference", "360p", "360p-loss", "720p", "720p-loss")
SITE_SPACING_M = 200
SPEED_M_PER_S = 20
# The players start evenly spread over this distance.
START_RANGE_M = 800
METERS_PER_DEGREE = 111_195
WARMUP_S = 5
COLUMNS = {"handovers": "handover_count", "completed%": "handover_completed_percent", "freeze99": "freeze_p99_ms",
           "freeze99.9": "freeze_p999_ms", "missed%": "missed_refreshes_percent", "flicker99": "flicker_p99",
           "ungated": "ungated_switch_count", "bytes": "bytes_per_frame", "tap99": "tap_latency_p99_ms",
           "pose_age99": "pose_age_p99_ms", "view_err99": "view_error_p99_deg", "per_core": "sessions_per_edge_core",
           "lag99": "loadgen_lag_p99_ms", "get_frame99": "get_frame_p99_us"}
H264_LIMITS = {"freeze_p99_ms": 0, "flicker_p99": 1}
REFERENCE_LIMITS = H264_LIMITS | {
    "bytes_per_frame": 1600, "tap_latency_p99_ms": 120, "pose_age_p99_ms": 50, "view_error_p99_deg": 1,
    "predicted_frames_percent": 0.5, "missed_refreshes_percent": 0.05, "overdue_percent": 5,
    "return_percent": 5, "ungated_switch_count": 0}

Report = dict[str, Any]


def write_street(directory: Path, case_name: str, player_count: int, duration_s: int,
                 frame_scale: int | None = None) -> None:
    """Writes a scenario on the equator, in which each player hands over every 10 s."""
    case_frame_scale, bitrate_kbit_per_s = (5, 3000) if case_name.startswith("360p") else (10, 8000)
    link = "loss_percent = 1.0\nloss_burst_packets = 4.0\n" if case_name.endswith("-loss") else ""
    directory.mkdir(parents=True)
    (directory / "scenario.toml").write_text(
        f'name = "{case_name}"\nseed = 1\nduration_s = {duration_s}\nwarmup_s = {WARMUP_S}\nsites_file = "sites.csv"\n'
        f'waypoints_file = "waypoints.csv"\ntaps_file = "taps.csv"\n[link]\n{link}[edge]\ncodec = "h264"\n'
        f"bitrate_kbit_per_s = {bitrate_kbit_per_s}\nframe_scale = {frame_scale or case_frame_scale}\n")
    ride_m = SPEED_M_PER_S * duration_s
    sites = ["site_id,latitude,longitude,max_sessions,backhaul_ms"]
    sites += [f"s{index},0,{index * SITE_SPACING_M / METERS_PER_DEGREE},{player_count + 2},2"
              for index in range((START_RANGE_M + ride_m) // SITE_SPACING_M + 2)]
    waypoints = ["player_id,time_s,latitude,longitude"]
    taps = ["player_id,start_s,end_s,taps_per_s"]
    for index in range(player_count):
        start_m = START_RANGE_M * (index + 0.3) / player_count + 7 * index % 30
        waypoints += [f"p{index},{2 * index / player_count},0,{start_m / METERS_PER_DEGREE}",
                      f"p{index},{duration_s},0,{(start_m + ride_m) / METERS_PER_DEGREE}"]
        taps.append(f"p{index},2,{duration_s},1")
    for name, rows in (("sites", sites), ("waypoints", waypoints), ("taps", taps)):
        (directory / f"{name}.csv").write_text("\n".join(rows) + "\n")


def start_run(program: Path, directory: Path, *options: object) -> subprocess.Popen[bytes]:
    with open(directory / "run.log", "wb") as log:
        return subprocess.Popen([str(program), "run", str(directory / "scenario.toml"), "--output",
                                 str(directory / "output"), *map(str, options)], stdout=log, stderr=log)


def read_report(directory: Path) -> Report:
    report: Report = json.loads((directory / "output/report.json").read_text())
    return report


def find_misses(report: Report, exit_status: int, maxima: dict[str, float]) -> list[str]:
    misses = [name for name, maximum in maxima.items() if report[name] is None or report[name] > maximum]
    if (report["handover_completed_percent"] or 0) < 99:
        misses.append("handover_completed_percent")
    return misses + (["promises"] if exit_status != 0 else [])


def print_row(name: str, cells: list[object], verdict: str) -> None:
    texts = [f"{cell!s:>{max(len(title), 7)}}" for title, cell in zip(COLUMNS, cells)]
    print(f"{name:13}", *texts, verdict, flush=True)


def print_report(name: str, report: Report, misses: list[str]) -> bool:
    verdict = "MISSED " + ",".join(misses) if misses else "ok"
    print_row(name, [report.get(key, "-") for key in COLUMNS.values()], verdict)
    return not misses


def count_frozen_handovers(report: Report) -> int:
    return sum(count for freeze_ms, count in report["distributions"]["freeze_ms"] if freeze_ms > 0)


def run_reference(arguments: argparse.Namespace) -> bool:
    is_met = True
    seed = handover_count = frozen_count = 0
    while handover_count < arguments.pooled_handovers:
        seed += 1
        directory = arguments.output / f"reference-{seed}"
        subprocess.run([arguments.program, "scenario", "generate", "rush-hour", "--output", directory,
                        f"--players={math.ceil(2000 * arguments.load)}", f"--seed={seed}",
                        f"--duration={arguments.duration or 300}"], check=True, stdout=subprocess.DEVNULL)
        with open(directory / "scenario.toml", "a") as scenario:
            scenario.write("\n[client]\nverify_frames = true\n")
        exit_status = start_run(arguments.program, directory).wait()
        report = read_report(directory)
        misses = find_misses(report, exit_status, REFERENCE_LIMITS)
        if report["frames_verified"] != report["frames_displayed"]:
            misses.append("frames_verified")
        is_met &= print_report(directory.name, report, misses)
        if report["handover_count"] == 0:
            return False
        handover_count += report["handover_count"]
        frozen_count += count_frozen_handovers(report)
    print(f"pooled: {frozen_count} of {handover_count} handovers froze; p99.9 is 0 up to {handover_count // 1000}")
    return is_met and frozen_count <= handover_count // 1000


def is_decoded_by_ffmpeg(path: Path) -> bool:
    result = subprocess.run(["ffmpeg", "-v", "error", "-xerror", "-f", "h264", "-i", path, "-f", "framecrc", "-"],
                            capture_output=True, text=True, check=False)
    return result.returncode == 0 and not result.stderr and "\n0," in result.stdout


def run_h264(arguments: argparse.Namespace, case_name: str) -> bool:
    is_720p = case_name.startswith("720p")
    player_count, handover_count_min = (10, 50) if is_720p else (32, 200)
    duration_s = arguments.duration or 75
    directory = arguments.output / case_name
    write_street(directory, case_name, math.ceil(player_count * arguments.load), duration_s)
    durations_us: list[float] = []
    with start_run(arguments.program, directory, "--capture", directory / "capture") as run:
        if is_720p:
            durations_us = sorted(measure_get_frame_us(arguments.program, arguments.library, directory / "output", run,
                                                       SPEED_M_PER_S / METERS_PER_DEGREE, duration_s - WARMUP_S))
    report = read_report(directory)
    if is_720p:
        report["get_frame_p99_us"] = round(durations_us[len(durations_us) * 99 // 100]) if durations_us else None
    misses = find_misses(report, run.returncode, H264_LIMITS | ({"get_frame_p99_us": 1000} if is_720p else {}))
    if report["handover_count"] < handover_count_min:
        misses.append("handover_count")
    captures = list((directory / "capture").iterdir())
    if not captures or not all(map(is_decoded_by_ffmpeg, captures)):
        misses.append("ffmpeg")
    return print_report(case_name, report, misses)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path, help="the twinrender program")
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--library", type=Path, help="default: the client library of the program's build tree")
    parser.add_argument("--cases", nargs="+", choices=CASE_NAMES, default=CASE_NAMES)
    parser.add_argument("--pooled-handovers", type=int, default=20_000)
    parser.add_argument("--duration", type=int, help="of each run in seconds; default: 300 for reference, or 75")
    parser.add_argument("--load", type=float, default=1, help="multiplies the number of players")
    arguments = parser.parse_args()
    arguments.library = arguments.library or arguments.program.parent.parent / "src/sdk/libtwinrender_client.so"
    arguments.output.mkdir(parents=True)
    print_row("run", list(COLUMNS), "")
    results = [run_reference(arguments) if name == "reference" else run_h264(arguments, name)
               for name in arguments.cases]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
