"""Keeps an SQLite database and a world consistent through crashes of either, and through restores of the world."""

import base64
import itertools
import sqlite3
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

from api_client import ApiClient, ApiError

BATCH_COMMAND_COUNT_MAX = 1024
BATCH_PAYLOAD_SIZE_MAX = 128 * 1024


class Event(NamedTuple):
    sequence: int
    tick: int
    payload: bytes


def open_database(path: Path) -> sqlite3.Connection:
    database = sqlite3.connect(path, timeout=30)
    database.executescript("""
        PRAGMA journal_mode = WAL;
        CREATE TABLE IF NOT EXISTS commands (sequence INTEGER PRIMARY KEY, payload BLOB NOT NULL, tick INTEGER);
        CREATE TABLE IF NOT EXISTS event_cursor (id INTEGER PRIMARY KEY, cursor TEXT NOT NULL);
    """)
    return database


class CommandWriter:
    """Stores each command before it submits it, so that its sequence number survives a crash. A restore can roll back
    every command since the oldest backup, so keep them for as long as the backups. A command's tick is NULL while it is
    pending, and may stay so after a crash."""

    def __init__(self, client: ApiClient, database: sqlite3.Connection, producer: str) -> None:
        self.client, self.database, self.producer = client, database, producer
        self.next_sequence = self.submit_batch(1, [])

    def add_commands(self, payloads: Iterable[bytes]) -> None:
        with self.database:
            self.database.executemany("INSERT INTO commands (payload) VALUES (?)", ((data,) for data in payloads))

    def submit_commands(self) -> None:
        """Returns once the world has applied every stored command. That includes those that a restore has undone."""
        while True:
            payloads = self.load_batch()
            expected_sequence = self.next_sequence + len(payloads)
            self.next_sequence = self.submit_batch(self.next_sequence, payloads)
            if self.next_sequence >= expected_sequence and not self.load_batch():
                return

    def load_batch(self) -> list[bytes]:
        rows = self.database.execute("SELECT payload FROM commands WHERE sequence >= ? ORDER BY sequence LIMIT ?",
                                     (self.next_sequence, BATCH_COMMAND_COUNT_MAX)).fetchall()
        sizes = itertools.accumulate(len(payload) for payload, in rows)
        return [payload for (payload,), size in zip(rows, sizes) if size <= BATCH_PAYLOAD_SIZE_MAX]

    def submit_batch(self, first_sequence: int, payloads: list[bytes]) -> int:
        """Returns the sequence that the world expects next."""
        try:
            reply = self.client.post_json("/v1/commands", {
                "producer": self.producer, "first_sequence": first_sequence,
                "payloads": [base64.b64encode(payload).decode() for payload in payloads]})
        except ApiError as error:
            if error.body.get("error") != "sequence_gap":
                raise
            reply = error.body
        with self.database:
            self.database.execute("UPDATE commands SET tick = NULL WHERE sequence >= ? AND tick IS NOT NULL",
                                  (reply["next_sequence"],))
            self.database.executemany("UPDATE commands SET tick = ? WHERE sequence = ?",
                                      zip(reply.get("ticks", []), itertools.count(first_sequence)))
        return int(reply["next_sequence"])


class EventReader:
    """Stores the cursor in the same transaction as the events, so that each is stored exactly once. revert_events must
    undo the events from its sequence on. Run one reader per database."""

    def __init__(self, client: ApiClient, database: sqlite3.Connection, store_events: Callable[[list[Event]], None],
                 revert_events: Callable[[int], None]) -> None:
        self.client, self.database = client, database
        self.store_events, self.revert_events = store_events, revert_events
        row = database.execute("SELECT cursor FROM event_cursor").fetchone()
        self.cursor: str | None = row[0] if row else None
        self.history_id = ""

    def read_events(self, wait_ms: int = 1000) -> bool:
        """Stores one page. Returns whether the history has changed, after which commands may have been rolled back."""
        parameters = {"wait_ms": wait_ms, "cursor": self.cursor} if self.cursor else {}
        page = self.client.get_json("/v1/events", parameters)
        if page["missed"]:
            raise RuntimeError(f"the world has discarded events that this database lacks: {page['missed']}")
        with self.database:
            if page["rolled_back"]:
                self.revert_events(page["rolled_back"]["first_sequence"])
            self.store_events([Event(event["sequence"], event["tick"], base64.b64decode(event["payload"]))
                               for event in page["events"]])
            self.database.execute("REPLACE INTO event_cursor VALUES (1, ?)", (page["cursor"],))
        self.cursor = page["cursor"]
        previous_id, self.history_id = self.history_id, page["history_id"]
        return self.history_id != previous_id

    def acknowledge_events(self) -> None:
        """Frees the outbox. It waits for a commit, so a busy reader calls it about once per second."""
        self.client.post_json("/v1/events/acknowledge", {"cursor": self.cursor})
