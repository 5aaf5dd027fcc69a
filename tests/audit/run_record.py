"""Loads a run's record, and derives the world's histories from the events that the backend has read."""

import base64
import bisect
import json
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from layouts import Event, EventKind, decode_event
from recording import Row

# A check yields None for each case that holds, and a description for each violation.
Cases = Iterator[str | None]


def load_rows(directory: Path) -> list[Row]:
    """Omits the incomplete last line of a killed process."""
    rows = [json.loads(line) for path in (directory / "record").iterdir() for line in path.read_text().split("\n")[:-1]]
    return sorted(rows, key=lambda row: float(row["time_s"]))


@dataclass
class Handle:
    id: int
    account_id: int
    session_id: int
    start_s: float
    end_s: float
    end_reason: str = ""
    rows: dict[str, list[Row]] = field(default_factory=lambda: defaultdict(list))


@dataclass(frozen=True)
class Restore:
    backup_tick: int
    tick: int  # Its inputs are discarded, and its frames show the restored world.
    start_s: float  # Of the command.
    observed_s: float  # When a status first showed it.


class History:
    """The world from its first event until a restore replaces it, as far as the backend has read it."""

    def __init__(self, events: list[Event]) -> None:
        self.events = events
        self.event_ids = {event.id for event in events}
        # Later events of the last tick may be unread.
        self.complete_tick = events[-1].tick - 1 if events else 0
        self.changes: dict[tuple[str, int], list[Event]] = defaultdict(list)
        self.inputs: dict[int, list[Event]] = defaultdict(list)
        self.commands: dict[int, list[Event]] = defaultdict(list)
        for event in events:
            if event.kind == EventKind.COMMAND:
                self.commands[event.source_id].append(event)
                self.changes["command", event.account_id].append(event)
                continue
            self.changes["avatar", event.session_id].append(event)
            if event.kind == EventKind.INPUT:
                self.inputs[event.source_id].append(event)
                self.changes["input", event.account_id].append(event)

    def find_last_change(self, subject: str, id: int, tick: int) -> int:
        """Returns the id of the event that has last changed an avatar or a record, or 0."""
        events = self.changes[subject, id]
        index = bisect.bisect_right(events, tick, key=lambda event: event.tick)
        return events[index - 1].id if index else 0


class RunRecord:
    def __init__(self, rows: list[Row]) -> None:
        self.start_s = rows[0]["time_s"]
        self.rows: dict[str, list[Row]] = defaultdict(list)
        self.handles: dict[int, Handle] = {}
        for row in rows:
            self.rows[row["type"]].append(row)
            if row["type"] == "connect":
                self.handles[row["handle_id"]] = Handle(row["handle_id"], row["account_id"], row["session_id"],
                                                        row["time_s"], row["time_s"])
            elif "handle_id" in row:
                handle = self.handles[row["handle_id"]]
                handle.rows[row["type"]].append(row)
                handle.end_s = row["time_s"]
                if row["type"] == "session_expired":
                    handle.end_reason = row["reason"]
        self.restores = self.list_restores()
        self.pages = [(row, [decode_event(base64.b64decode(event["payload"]))
                             for event in row["reply"].get("events", [])]) for row in self.rows["page"]]
        self.events = {event.id: event for _, events in self.pages for event in events}
        self.histories = [self.build_history(tick) for tick in (*(restore.tick for restore in self.restores), math.inf)]

    def list_restores(self) -> list[Restore]:
        restores = {row["tick"]: Restore(row["backup_tick"], row["tick"], row["start_s"], row["time_s"])
                    for row in self.rows["cold_restore"]}
        for row in self.rows["replica"]:
            if (tick := row["last_restore_tick"]) and tick not in restores:
                command = [start for start in self.rows["restore_start"] if start["time_s"] < row["time_s"]][-1]
                restores[tick] = Restore(command["backup_tick"], tick, command["time_s"], row["time_s"])
        return sorted(restores.values(), key=lambda restore: restore.tick)

    def build_history(self, end_tick: float) -> History:
        event = max((event for event in self.events.values() if event.tick <= end_tick),
                    key=lambda event: (event.tick, event.id), default=None)
        events = []
        while event:
            events.append(event)
            event = self.events.get(event.previous_id)
        return History(events[::-1])

    def get_history_index(self, tick: int) -> int:
        """Returns the history in which tick was current."""
        return sum(restore.tick < tick for restore in self.restores)

    def find_history(self, tick: int) -> History | None:
        """Returns the history in which tick was current, or None if a restore came before the backend read it."""
        history = self.histories[self.get_history_index(tick)]
        return history if tick <= history.complete_tick else None

    def is_tick_in_history(self, tick: int, history_index: int) -> bool:
        """Returns whether the changes of tick belong to a history, by the ticks of the restores and their backups."""
        if history_index == 0 or tick > self.restores[history_index - 1].tick:
            return history_index == len(self.restores) or tick <= self.restores[history_index].tick
        backup_tick = self.restores[history_index - 1].backup_tick
        return tick <= backup_tick and self.is_tick_in_history(tick, self.get_history_index(backup_tick))

    def describe_row(self, row: Row) -> str:
        if "reply" in row:
            row = row | {"reply": {key: row["reply"][key] for key in row["reply"] if key not in ("events", "cursor")}}
        fields = json.dumps({key: value for key, value in row.items() if key not in ("time_s", "cues", "crcs")})
        return f"at {row['time_s'] - self.start_s:.3f} s: {fields[:400]}"

    def judge_row(self, has_held: object, row: Row, expected: object = "") -> str | None:
        return None if has_held else f"{self.describe_row(row)} {expected}"
