"""The fewest refreshes that a recorded link lets a client miss. docs/definitions.md defines the bound."""
import bisect
import csv
import math
import statistics
from collections.abc import Iterable, Iterator
from pathlib import Path

TICK_MS = 1000 / 60
# The part of the lead that a client spends on every link, beside the round trip.
BASE_MARGIN_MS = 26
OPPORTUNITY_BYTES = 1500


class RoundTripTrace:
    """A row applies until the next one, half in each direction, and the trace repeats."""

    def __init__(self, times_ms: list[float], round_trips_ms: list[float]) -> None:
        self.times_ms = [time_ms - times_ms[0] for time_ms in times_ms]
        self.round_trips_ms = round_trips_ms
        self.period_ms = self.times_ms[-1] * len(times_ms) / (len(times_ms) - 1)
        self.typical_delay_ms = statistics.median(round_trips_ms) / 2

    def get_delay_ms(self, time_ms: float) -> float:
        return self.round_trips_ms[bisect.bisect_right(self.times_ms, time_ms % self.period_ms) - 1] / 2

    def get_arrival_times(self, deadlines_ms: list[float], lead_ms: float, needs_pose: bool) -> Iterator[float]:
        for deadline_ms in deadlines_ms:
            request_ms = deadline_ms - lead_ms
            send_ms = request_ms + (self.get_delay_ms(request_ms) if needs_pose else self.typical_delay_ms)
            yield send_ms + self.get_delay_ms(send_ms)


class DeliveryTrace:
    """A Mahimahi downlink with a constant delay. The oracle sends no parity, and no frame that would be late."""

    def __init__(self, times_ms: list[float], delay_ms: float, frame_bytes: int) -> None:
        self.times_ms = times_ms
        self.period_ms = times_ms[-1]
        self.typical_delay_ms = delay_ms
        self.frame_bytes = frame_bytes

    def get_arrival_times(self, deadlines_ms: list[float], lead_ms: float, needs_pose: bool) -> Iterator[float]:
        del needs_pose  # The uplink never delays a pose.
        used_bytes = 0
        for deadline_ms in deadlines_ms:
            repetition, send_ms = divmod(deadline_ms - lead_ms + self.typical_delay_ms, self.period_ms)
            first_index = int(repetition) * len(self.times_ms) + bisect.bisect_left(self.times_ms, send_ms)
            end_bytes = max(used_bytes, first_index * OPPORTUNITY_BYTES) + self.frame_bytes
            repetition, index = divmod((end_bytes - 1) // OPPORTUNITY_BYTES, len(self.times_ms))
            arrival_ms = repetition * self.period_ms + self.times_ms[index] + self.typical_delay_ms
            if arrival_ms <= deadline_ms:
                used_bytes = end_bytes
            yield arrival_ms if arrival_ms <= deadline_ms else math.inf


Trace = RoundTripTrace | DeliveryTrace


def read_trace(path: Path, delay_ms: float, frame_bytes: int) -> Trace:
    """Read a .csv file as round trips, and any other as a Mahimahi trace with delay_ms and frame_bytes."""
    with path.open() as file:
        if path.suffix != ".csv":
            return DeliveryTrace([float(line) for line in file if line.strip()], delay_ms, frame_bytes)
        rows = list(csv.DictReader(file))
    return RoundTripTrace([float(row["time_ms"]) for row in rows], [float(row["round_trip_ms"]) for row in rows])


def count_missed_refreshes(deadlines_ms: list[float], arrival_times_ms: Iterable[float]) -> int:
    """Count the refreshes without a new frame, if each displays the newest frame that is due and has arrived."""
    newest_frames: dict[int, int] = {}
    for frame_index, arrival_ms in enumerate(arrival_times_ms):
        newest_frames[max(frame_index, bisect.bisect_left(deadlines_ms, arrival_ms))] = frame_index
    displayed_index, missed_count = -1, 0
    for refresh_index in range(len(deadlines_ms)):
        frame_index = newest_frames.get(refresh_index, -1)
        missed_count += frame_index <= displayed_index
        displayed_index = max(displayed_index, frame_index)
    return missed_count


def compute_bound(trace: Trace, start_ms: float, refresh_count: int, budget_ms: int, needs_pose: bool) -> int:
    """Return the missed refreshes with the best fixed lead. Unless needs_pose, a frame does not wait for the uplink."""
    deadlines_ms = [start_ms + index * TICK_MS for index in range(refresh_count)]
    base_lead_ms = 2 * trace.typical_delay_ms + BASE_MARGIN_MS
    leads_ms = [base_lead_ms + extra_ms for extra_ms in (*range(0, budget_ms, 10), budget_ms)]
    return min(count_missed_refreshes(deadlines_ms, trace.get_arrival_times(deadlines_ms, lead_ms, needs_pose))
               for lead_ms in leads_ms)
