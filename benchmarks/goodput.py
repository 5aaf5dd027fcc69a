#!/usr/bin/env python3
"""Loads a real edge on a pinned core with up to twice its capacity, with admission and without. It needs four cores.

Exits with 1 if the displayed frames per second fall by over 5% from their peak, or bytes per frame rise by over 5%.
"""

import argparse
import sys
from collections.abc import Iterator
from pathlib import Path

from load_harness import PlayerGroup
from radio_conditions import print_table
from stability import OTHER_CORES, UTILIZATION, calibrate_player_count, measure_edge, start_cluster

WINDOW = range(7, 15)
UTILIZATION_MAX = 0.9
LOAD_RATIOS = (1, 1.5, 2)


def run_series(program: Path, output: Path, edge_toml: str, capacity: int,
               admission: str) -> Iterator[tuple[list[str], list[str]]]:
    """Yields each row's cells and the names of its missed limits."""
    peak_frames_per_s = first_frame_size = 0.0
    for ratio in LOAD_RATIOS:
        group = PlayerGroup("residents", round(ratio * capacity), OTHER_CORES)
        with start_cluster(program, output / f"admission-{admission}-{ratio}",
                           f"{edge_toml}\nadmission = {admission}") as cluster:
            cluster.start_players([group], WINDOW.stop + 1)
            rendered_size, cpu_percent, rendered_per_s = measure_edge(cluster, WINDOW)
            cluster.wait_for_players()
        frames_per_s = sum(int(time_s) in WINDOW for times_s in cluster.read_display_times(group.name).values()
                           for time_s in times_s) / len(WINDOW)
        frame_size = rendered_size * rendered_per_s / frames_per_s
        peak_frames_per_s = max(peak_frames_per_s, frames_per_s)
        first_frame_size = first_frame_size or frame_size
        yield ([admission, *(f"{value:.0f}" for value in (group.player_count, frames_per_s, frame_size, cpu_percent))],
               ["frames"] * (frames_per_s < 0.95 * peak_frames_per_s)
               + ["bytes"] * (frame_size > 1.05 * first_frame_size))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--output", type=Path, required=True, help="A new directory")
    parser.add_argument("--capacity", type=int, help="Sessions. Default: from calibration runs")
    parser.add_argument("--edge-toml", default="", help="Further keys of the edge")
    arguments = parser.parse_args()
    common = (arguments.program, arguments.output, arguments.edge_toml)
    capacity = arguments.capacity or round(calibrate_player_count(*common) * UTILIZATION_MAX / UTILIZATION)
    return print_table(["Admission", "Players", "Frames per second", "Bytes per frame", "CPU %", "Missed limits"],
                       (row for admission in ("true", "false") for row in run_series(*common, capacity, admission)))


if __name__ == "__main__":
    sys.exit(main())
