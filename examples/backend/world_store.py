"""Keeps an SQLite database and a world consistent through crashes and restores of either."""

import base64
import itertools
import logging
import os
import secrets
import sqlite3
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

from api_client import ApiClient, ApiError, Json

COMMAND_SIZE_MAX = 8 * 1024
BATCH_COMMAND_COUNT_MAX = 1024
BATCH_PAYLOAD_SIZE_MAX = 128 * 1024
PRODUCER_SIZE_MAX = 64


class Event(NamedTuple):
    sequence: int
    tick: int
    payload: bytes


class Producer(NamedTuple):
    """It submits the stored commands after sequence_offset up to last_sequence, and numbers them from 1."""

    name: str
    sequence_offset: int
    last_sequence: int
    history_id: str | None  # Of the world in which it was created.


def open_database(path: Path) -> sqlite3.Connection:
    database = sqlite3.connect(path, timeout=30)
    database.executescript("""
        PRAGMA journal_mode = WAL;
        CREATE TABLE IF NOT EXISTS commands (sequence INTEGER PRIMARY KEY, payload BLOB NOT NULL, tick INTEGER);
        CREATE TABLE IF NOT EXISTS generation (id INTEGER PRIMARY KEY, value TEXT NOT NULL);
        CREATE TABLE IF NOT EXISTS producers (replaced_name TEXT UNIQUE, name TEXT, sequence_offset INTEGER,
                                              history_id TEXT);
        CREATE TABLE IF NOT EXISTS event_cursor (id INTEGER PRIMARY KEY, cursor TEXT NOT NULL);
        CREATE TABLE IF NOT EXISTS event_log (sequence INTEGER PRIMARY KEY, tick INTEGER, payload BLOB);
        CREATE TABLE IF NOT EXISTS undone_histories (id INTEGER PRIMARY KEY, cursor TEXT NOT NULL);
        CREATE TABLE IF NOT EXISTS undone_events (history INTEGER, sequence INTEGER, tick INTEGER, payload BLOB,
                                                  PRIMARY KEY (history, sequence));
        CREATE TABLE IF NOT EXISTS lost_events (history_id TEXT, first_sequence INTEGER, last_sequence INTEGER);
    """)
    with database:
        database.execute("BEGIN IMMEDIATE")
        # The writer of release 0.6.0 knows one producer name, so it would erase the ticks of later commands, and apply
        # them again. It fails without these two columns. A generated column is read-only, and not in this list.
        column_names = {name for name, in database.execute("SELECT name FROM pragma_table_info('commands')")}
        if "payload" in column_names:
            database.execute("ALTER TABLE commands RENAME COLUMN payload TO data")
        if "tick" in column_names:
            database.execute("ALTER TABLE commands RENAME COLUMN tick TO applied_tick")
            database.execute("ALTER TABLE commands ADD COLUMN tick INTEGER AS (applied_tick)")
    return database


class GenerationFile:
    """Reveals that a database has returned to a backup. The database stores the content and the ctime of a file beside
    it. That file is newer than a restored database, or has another ctime if it was restored too. Only the rollback of
    a whole file system preserves both. Call the methods within a write transaction. Every writer needs write access to
    the file. A crash before the commit looks like a restore, whose producer name adds a request to each submission."""

    def __init__(self, database: sqlite3.Connection) -> None:
        self.database = database
        database_path = database.execute("SELECT file FROM pragma_database_list WHERE name = 'main'").fetchone()[0]
        self.path = Path(f"{database_path}-generation") if database_path else None

    def read_generation(self) -> str:
        if self.path is None or not self.path.exists():
            return ""
        return f"{self.path.read_bytes().hex()} {self.path.stat().st_ctime_ns}"

    def is_database_current(self) -> bool:
        return bool(self.database.execute("SELECT value FROM generation").fetchone() == (self.read_generation(),))

    def advance_generation(self) -> None:
        """It needs no fsync, since a lost write or an aborted transaction only looks like a restore."""
        if self.path is not None:
            with open(os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
                file.write(secrets.token_bytes(16))
        self.database.execute("REPLACE INTO generation VALUES (1, ?)", (self.read_generation(),))


class CommandWriter:
    """Stores each command before it submits it, so that its sequence number survives a crash. A restore can roll back
    every command since the oldest backup, so keep them for as long as the backups. A command's tick is NULL while it is
    pending, and stays so if the world can no longer confirm it. A return to an undone history does not update it.

    A database that has returned to a backup lacks commands whose numbers this world has used, or a world that a later
    restore brings back, or a later backup of the database. The writer therefore continues under a new producer name if
    GenerationFile shows a restore, or if the world is ahead or has another history_id, so create it after such a
    restore. Each name is a random prefix, a dot and producer. Only a restore during a name's first batch can make that
    batch overtake earlier commands."""

    def __init__(self, client: ApiClient, database: sqlite3.Connection, producer: str) -> None:
        self.client, self.database, self.first_name = client, database, producer
        self.generation_file = GenerationFile(database)
        self.next_sequences: dict[str, int] = {}  # By producer name, in the database's numbering.
        last_producer = self.list_producers()[-1]
        self.compare_pending_commands(last_producer)
        history_id = self.submit_batch(last_producer, last_producer.sequence_offset + 1, [])
        if history_id != last_producer.history_id:
            with self.database:
                self.database.execute("BEGIN IMMEDIATE")
                self.replace_producer(last_producer, self.get_last_sequence(), history_id)

    def add_commands(self, payloads: Iterable[bytes]) -> None:
        """Raises ValueError and stores none of them if the world would refuse one."""
        rows = [(bytes(memoryview(payload)),) for payload in payloads]
        if (size := max((len(payload) for payload, in rows), default=0)) > COMMAND_SIZE_MAX:
            raise ValueError(f"a command has size={size}, and the limit is {COMMAND_SIZE_MAX} bytes")
        with self.database:
            if not self.database.in_transaction:
                self.database.execute("BEGIN IMMEDIATE")
            if not self.generation_file.is_database_current():
                producer = self.select_producers()[-1]
                self.replace_producer(producer, producer.last_sequence, producer.history_id)
            self.database.executemany("INSERT INTO commands (data) VALUES (?)", rows)
            self.generation_file.advance_generation()

    def submit_commands(self) -> None:
        """Returns once the world has applied every stored command. That includes those that a restore has undone."""
        producers, index, history_id = self.list_producers(), 0, None
        while index < len(producers):
            producer = producers[index]
            sequence = self.next_sequences.get(producer.name, producer.sequence_offset + 1)
            payloads = self.load_batch(producer, sequence) if producer.name in self.next_sequences else []
            previous_id, history_id = history_id, self.submit_batch(producer, sequence, payloads)
            if index > 0 and (history_id is None or history_id != previous_id):
                index = 0  # A restore may have undone commands of the earlier names.
            elif self.next_sequences[producer.name] > producer.last_sequence and history_id is not None:
                index += 1

    def list_producers(self) -> list[Producer]:
        with self.database:
            self.database.execute("BEGIN")
            return self.select_producers()

    def select_producers(self) -> list[Producer]:
        """Requires a transaction."""
        starts = [(self.first_name, 0, None),
                  *self.database.execute("SELECT name, sequence_offset, history_id FROM producers ORDER BY rowid")]
        ends = [offset for _, offset, _ in starts[1:]] + [self.get_last_sequence()]
        producers = [Producer(name, offset, end, history_id) for (name, offset, history_id), end in zip(starts, ends)]
        return [item for item in producers[:-1] if item.last_sequence > item.sequence_offset] + producers[-1:]

    def get_last_sequence(self) -> int:
        return int(self.database.execute("SELECT COALESCE(MAX(sequence), 0) FROM commands").fetchone()[0])

    def load_batch(self, producer: Producer, first_sequence: int) -> list[bytes]:
        last_sequence = min(producer.last_sequence, first_sequence + BATCH_COMMAND_COUNT_MAX - 1)
        rows = self.database.execute("SELECT data FROM commands WHERE sequence BETWEEN ? AND ? ORDER BY sequence",
                                     (first_sequence, last_sequence)).fetchall()
        if len(rows) <= last_sequence - first_sequence:
            raise RuntimeError(f"the world needs the commands from sequence={first_sequence}, which were deleted")
        sizes = itertools.accumulate(len(payload) for payload, in rows)
        return [payload for (payload,), size in zip(rows, sizes) if size <= BATCH_PAYLOAD_SIZE_MAX]

    def post_batch(self, producer: Producer, first_sequence: int, payloads: list[bytes]) -> Json:
        try:
            return self.client.post_json("/v1/commands", {
                "producer": producer.name, "first_sequence": first_sequence - producer.sequence_offset,
                "payloads": [base64.b64encode(payload).decode() for payload in payloads]})
        except ApiError as error:
            # Another writer of this database, or a return to an undone history, can be over 64 batches ahead.
            if error.body.get("error") != "sequence_gap":
                raise
            return error.body

    def submit_batch(self, producer: Producer, first_sequence: int, payloads: list[bytes]) -> str | None:
        """Also updates the sequence that the world expects next. Returns the history_id, or None after a gap."""
        reply = self.post_batch(producer, first_sequence, payloads)
        next_sequence = self.next_sequences[producer.name] = producer.sequence_offset + int(reply["next_sequence"])
        with self.database:
            self.database.execute("UPDATE commands SET applied_tick = NULL WHERE sequence BETWEEN ? AND ? AND "
                                  "tick IS NOT NULL", (next_sequence, producer.last_sequence))
            self.database.executemany("UPDATE commands SET applied_tick = ? WHERE sequence = ?",
                                      zip(reply.get("ticks", []), itertools.count(first_sequence)))
            if next_sequence > (last_sequence := self.get_last_sequence()) + 1:
                self.replace_producer(producer, last_sequence, reply.get("history_id"))
        return reply.get("history_id")

    def replace_producer(self, producer: Producer, last_sequence: int, history_id: str | None) -> None:
        """Gives the commands after last_sequence a new name, unless producer has been replaced already."""
        name = f"{secrets.token_hex(8)}.{self.first_name}"[:PRODUCER_SIZE_MAX]
        if self.database.execute("INSERT OR IGNORE INTO producers VALUES (?, ?, ?, ?)",
                                 (producer.name, name, last_sequence, history_id)).rowcount:
            self.generation_file.advance_generation()

    def compare_pending_commands(self, producer: Producer) -> None:
        """After the rollback of a file system, an undone history of this database may have used the numbers of pending
        commands for others."""
        reply = self.post_batch(producer, producer.sequence_offset + 1, [])
        applied = producer._replace(
            last_sequence=min(producer.last_sequence, producer.sequence_offset + reply["next_sequence"] - 1))
        row = self.database.execute("SELECT MAX(sequence) FROM commands WHERE tick IS NOT NULL").fetchone()
        sequence, count_max = max(row[0] or 0, producer.sequence_offset) + 1, BATCH_COMMAND_COUNT_MAX
        while sequence <= applied.last_sequence:
            payloads = self.load_batch(applied, sequence)[:count_max]
            try:
                if "ticks" not in self.post_batch(producer, sequence, payloads):
                    logging.warning("the world can no longer confirm the pending commands %d to %d, which count as "
                                    "applied", sequence, sequence + len(payloads) - 1)
                sequence += len(payloads)
            except ApiError as error:
                if error.body.get("error") != "sequence_conflict":
                    raise
                if len(payloads) == 1:
                    with self.database:
                        self.replace_producer(producer, sequence - 1, reply["history_id"])
                    return
                count_max = len(payloads) // 2


class EventReader:
    """Stores the cursor in the same transaction as the events, so that each is stored exactly once. revert_events must
    undo the events from its sequence on. Run one reader per database.

    The world discards acknowledged events, and a restore can return to a history that an earlier one has undone. The
    reader then takes that history's events from undone_events, so keep it and event_log for as long as the backups.
    Events that neither the world nor the database has, as after a restore of the database, are logged and listed in
    lost_events."""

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
        while True:
            page = self.client.get_json("/v1/events", parameters)
            if (events := self.find_missed_events(page)) is not None:
                break
        with self.database:
            if page["rolled_back"]:
                self.undo_events(page["rolled_back"]["first_sequence"])
            self.record_lost_events(page, events)
            events += [Event(event["sequence"], event["tick"], base64.b64decode(event["payload"]))
                       for event in page["events"]]
            self.store_events(events)
            self.database.executemany("INSERT INTO event_log VALUES (?, ?, ?)", events)
            self.database.execute("REPLACE INTO event_cursor VALUES (1, ?)", (page["cursor"],))
        self.cursor = page["cursor"]
        previous_id, self.history_id = self.history_id, page["history_id"]
        return self.history_id != previous_id

    def undo_events(self, first_sequence: int) -> None:
        self.revert_events(first_sequence)
        history = self.database.execute("INSERT INTO undone_histories (cursor) VALUES (?)", (self.cursor,)).lastrowid
        self.database.execute("INSERT INTO undone_events SELECT ?, * FROM event_log WHERE sequence >= ?",
                              (history, first_sequence))
        self.database.execute("DELETE FROM event_log WHERE sequence >= ?", (first_sequence,))

    def find_missed_events(self, page: Json) -> list[Event] | None:
        """Returns the undone events that belong to the page's missed range, or None if its history has ended."""
        if not (missed := page["missed"]):
            return []
        events: dict[int, Event] = {}
        for history, cursor in self.database.execute("SELECT id, cursor FROM undone_histories").fetchall():
            # The reply to an earlier cursor tells from which sequence on that history differs from the world's.
            try:
                comparison = self.client.get_json("/v1/events", {"cursor": cursor, "limit": 1})
            except ApiError as error:
                if error.body.get("error") != "unknown_cursor":
                    raise
                continue
            if comparison["history_id"] != page["history_id"]:
                return None
            end_sequence = missed["last_sequence"] + 1
            if comparison["rolled_back"]:
                end_sequence = min(end_sequence, comparison["rolled_back"]["first_sequence"])
            rows = self.database.execute("SELECT sequence, tick, payload FROM undone_events WHERE history = ? AND "
                                         "sequence >= ? AND sequence < ?",
                                         (history, missed["first_sequence"], end_sequence))
            events |= {row[0]: Event(*row) for row in rows}
        return sorted(events.values())

    def record_lost_events(self, page: Json, found_events: list[Event]) -> None:
        if not (missed := page["missed"]):
            return
        bounds = [missed["first_sequence"] - 1, *(event.sequence for event in found_events),
                  missed["last_sequence"] + 1]
        for previous, following in itertools.pairwise(bounds):
            if following > previous + 1:
                logging.error("neither the world nor this database has the events %d to %d of history_id=%s",
                              previous + 1, following - 1, page["history_id"])
                self.database.execute("INSERT INTO lost_events VALUES (?, ?, ?)",
                                      (page["history_id"], previous + 1, following - 1))

    def acknowledge_events(self) -> None:
        """Frees the outbox. It waits for a commit, so a busy reader calls it about once per second."""
        self.client.post_json("/v1/events/acknowledge", {"cursor": self.cursor})
