#!/usr/bin/env python3
"""Measures the handover freeze of an installation's client with the asynchronous decoder of examples/lz4_decoder.h."""

import argparse
import collections
import json
import math
import subprocess
import tempfile
import time
from pathlib import Path

REFRESH_INTERVAL_MS = 1000 / 60


def run_command(*arguments: str | Path) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def build_rider(prefix: Path, directory: Path) -> Path:
    library = next(prefix.glob("lib*/**/libtwinrender_client.so"))
    run_command("cc", "-O2", "-pthread", "-o", directory / "rider", Path(__file__).with_name("late_decoder_rider.c"),
                f"-I{prefix}/include", f"-I{prefix}/share/twinrender/examples", library, "-llz4",
                f"-Wl,-rpath,{library.parent}")
    return directory / "rider"


def write_scenario(directory: Path) -> Path:
    (directory / "sites.csv").write_text(
        "site_id,latitude,longitude,max_sessions,backhaul_ms\nwest,0,0,1000,1\neast,0,0.002,1000,1\n")
    (directory / "waypoints.csv").write_text("player_id,time_s,latitude,longitude\np,0,0,0\np,10,0,0\n")
    (directory / "taps.csv").write_text("player_id,start_s,end_s,taps_per_s\n")
    (directory / "scenario.toml").write_text(
        'name = "late-decoder"\nseed = 1\nduration_s = 10\nwarmup_s = 1\nsites_file = "sites.csv"\n'
        'waypoints_file = "waypoints.csv"\ntaps_file = "taps.csv"\n[edge]\ncodec = "lz4"\n')
    return directory / "scenario.toml"


def run_riders(program: Path, config_path: Path, command: list[str], player_count: int) -> list[list[str]]:
    """Returns the words of every line that the riders print."""
    settings = json.loads(run_command(program, "client-settings", "--config", config_path))
    values = [settings["compatibility_id"], *map(json.dumps, settings["frame_format"].values()), settings["codec"],
              *(value for site in settings["sites"] for value in site.values())]
    riders = []
    for _ in range(player_count):
        credentials = run_command(program, "token", "issue", "--config", config_path).strip()
        riders.append(subprocess.Popen([*command, credentials, *map(str, values)], stdout=subprocess.PIPE, text=True))
        time.sleep(0.1)
    lines = [line.split() for rider in riders for line in rider.communicate()[0].splitlines()]
    if any(rider.returncode != 0 for rider in riders):
        raise RuntimeError("a rider has failed")
    return lines


def print_figures(lines: list[list[str]]) -> None:
    freezes = sorted(max(int(line[2]), 0) for line in lines if line[0] == "handover")
    refresh_count, missed_count, empty_count, pose_age_sum_ns = (
        sum(int(line[index]) for line in lines if line[0] == "total") for index in (1, 2, 3, 4))
    print(json.dumps({
        "attempts": collections.Counter(" ".join(line[:2]) for line in lines if line[0] != "total"),
        "frozen_handover_count": sum(freeze > 0 for freeze in freezes),
        "freeze_p99_ms": round(freezes[math.ceil(0.99 * len(freezes)) - 1] * REFRESH_INTERVAL_MS, 1),
        "freeze_max_ms": round(freezes[-1] * REFRESH_INTERVAL_MS, 1),
        "missed_refresh_percent": round(100 * missed_count / refresh_count, 4),
        "requested_and_missed_percent": round(100 * empty_count / refresh_count, 4),
        "mean_pose_age_ms": round(pose_age_sum_ns / (refresh_count - missed_count) / 1e6, 1)}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", type=Path)
    parser.add_argument("output", choices=["pixels", "surfaces", "built-in"],
                        help="built-in is the control, with the library's own synchronous decoder")
    parser.add_argument("--players", type=int, default=40)
    parser.add_argument("--duration", type=float, default=90, help="in seconds; a player hands over every 20")
    arguments = parser.parse_args()
    prefix = arguments.prefix.resolve()
    program = prefix / "bin/twinrender"
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        command = [str(build_rider(prefix, directory)), arguments.output, str(arguments.duration)]
        run_command(program, "cluster", "up", directory / "cluster", "--scenario", write_scenario(directory))
        try:
            print_figures(run_riders(program, directory / "cluster/cluster.toml", command, arguments.players))
        finally:
            run_command(program, "cluster", "down", directory / "cluster")


if __name__ == "__main__":
    main()
