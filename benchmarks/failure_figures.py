"""Computes the figures of recoveries and evacuations that report.json lacks, from a run's history."""

import csv
import math
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

REFRESH_US = 1e6 / 60
# See the handover freeze in docs/definitions.md.
WINDOW_LEAD_US = 500_000
SETTLING_US = 1_000_000
EVACUATION_US = 3_000_000

Figures = dict[str, object]


@dataclass(frozen=True)
class Gap:
    start_us: int
    end_us: int

    def count_missed_refreshes(self) -> int:
        return round((self.end_us - self.start_us) / REFRESH_US) - 1


def read_rows(result_directory: Path, table_name: str) -> Iterator[dict[str, str]]:
    for path in sorted((result_directory / "history").glob(f"{table_name}*.csv")):
        with path.open(newline="") as file:
            yield from csv.DictReader(file)


def read_gaps(result_directory: Path, start_us: int = 0) -> tuple[dict[str, list[Gap]], int]:
    """Returns each player's gaps, and the number of frames displayed from start_us on."""
    gaps: dict[str, list[Gap]] = defaultdict(list)
    previous_times_us: dict[str, int] = {}
    frame_count = 0
    for path in sorted((result_directory / "history").glob("frames*.csv")):
        with path.open(newline="") as file:
            rows = csv.reader(file)
            header = next(rows)
            player_column, time_column = header.index("player_id"), header.index("display_us")
            for row in rows:
                player_id, time_us = row[player_column], int(row[time_column])
                previous_time_us = previous_times_us.get(player_id, time_us)
                if time_us - previous_time_us > 1.5 * REFRESH_US:
                    gaps[player_id].append(Gap(previous_time_us, time_us))
                previous_times_us[player_id] = time_us
                frame_count += time_us >= start_us
    return gaps, frame_count


def convert_to_ms(refresh_count: int) -> float:
    return round(refresh_count * REFRESH_US / 1000, 1)


def compute_p99(values: list[float]) -> float | None:
    return sorted(values)[math.ceil(0.99 * len(values)) - 1] if values else None


def compute_freeze_ms(gaps: list[Gap], start_us: int, end_us: int) -> float:
    return convert_to_ms(max((gap.count_missed_refreshes() for gap in gaps
                              if gap.start_us < end_us and gap.end_us > start_us), default=0))


def measure_recoveries(result_directory: Path) -> Figures:
    """A recovery belongs to an overlap if its twin was requested before its source's latest fault."""
    gaps, _ = read_gaps(result_directory)
    faults = list(read_rows(result_directory, "faults"))
    recoveries = [row for row in read_rows(result_directory, "handovers") if row["kind"] == "recovery"]
    completed = [row for row in recoveries if row["outcome"] == "completed"]
    overlap_gaps_ms = []
    for row in completed:
        start_us, switch_us = int(row["start_us"]), int(row["switch_us"])
        if any(fault["target"] == f"edge:{row['source_site_id']}" and start_us < int(fault["start_us"]) < switch_us
               for fault in faults):
            missed_count = sum(gap.count_missed_refreshes() for gap in gaps[row["player_id"]]
                               if gap.end_us == switch_us)
            overlap_gaps_ms.append(convert_to_ms(missed_count + 1))
    return {"overlap_recovery_count": len(overlap_gaps_ms), "overlap_recovery_p99_ms": compute_p99(overlap_gaps_ms),
            "ungated_switch_outside_overlaps_count": len(completed) - len(overlap_gaps_ms),
            "cancelled_recovery_count": len(recoveries) - len(completed)}


def measure_evacuations(result_directory: Path, scenario_directory: Path) -> Figures:
    """An evacuation is a switch from a server of node_stalls whose freeze window ends after the first stall."""
    stalls = tomllib.loads((scenario_directory / "scenario.toml").read_text())["node_stalls"]
    stalling_ids = {stall["target"].removeprefix("edge:") for stall in stalls}
    onset_us = round(1e6 * min(stall["start_s"] for stall in stalls))
    settled_us = onset_us + EVACUATION_US
    gaps, frame_count = read_gaps(result_directory, settled_us)
    missed_count = sum(Gap(max(gap.start_us, settled_us), gap.end_us).count_missed_refreshes()
                       for player_gaps in gaps.values() for gap in player_gaps if gap.end_us > settled_us + REFRESH_US)
    healthy_freezes_ms = []
    evacuation_freezes_ms: dict[str, Counter[float]] = defaultdict(Counter)
    last_switch_us = onset_us
    arrival_count = 0
    for row in read_rows(result_directory, "handovers"):
        if row["outcome"] != "completed":
            continue
        start_us, switch_us = int(row["start_us"]), int(row["switch_us"])
        freeze_ms = compute_freeze_ms(gaps[row["player_id"]], start_us - WINDOW_LEAD_US, switch_us + SETTLING_US)
        arrival_count += row["destination_site_id"] in stalling_ids and start_us > onset_us
        if row["source_site_id"] in stalling_ids and switch_us + SETTLING_US > onset_us:
            evacuation_freezes_ms[row["kind"]][freeze_ms] += 1
            last_switch_us = max(last_switch_us, switch_us)
        elif row["kind"] == "handover":
            healthy_freezes_ms.append(freeze_ms)
    return {"settled_missed_refreshes_percent": round(100 * missed_count / (missed_count + frame_count), 4),
            "healthy_freeze_p99_ms": compute_p99(healthy_freezes_ms),
            "evacuation_freezes_ms": {kind: dict(sorted(counts.items()))
                                      for kind, counts in evacuation_freezes_ms.items()},
            "evacuation_duration_s": round((last_switch_us - onset_us) / 1e6, 1),
            "stalling_arrival_count": arrival_count}
