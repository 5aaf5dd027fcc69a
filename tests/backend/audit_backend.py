"""A backend for an AuditedGame, built from the example's classes. Each writer and the reader is a process.

Usage: audit_backend.py DIRECTORY KEYS_DIRECTORY ADDRESSES (reader | PRODUCER COMMANDS_PER_S)
"""

import random
import sqlite3
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

from api_client import ApiClient
from backend_checker import ECHO_COMMAND, CommandRow, find_violation
from world_store import CommandWriter, Event, EventReader, open_database

READER_NAME = "reader"


def create_echo() -> bytes:
    return ECHO_COMMAND.pack(1, 2 + random.getrandbits(1), random.getrandbits(64))


def run_writer(client: ApiClient, database: sqlite3.Connection, producer: str, commands_per_s: float) -> None:
    writer = CommandWriter(client, database, producer)
    start_time, command_count = time.monotonic(), 0
    while True:
        due_count = int((time.monotonic() - start_time) * commands_per_s)
        writer.add_commands(create_echo() for _ in range(due_count - command_count))
        command_count = due_count
        writer.submit_commands()


def run_reader(client: ApiClient, acknowledging_client: ApiClient, database: sqlite3.Connection) -> None:
    def store_events(events: list[Event]) -> None:
        received_us = time.time_ns() // 1000
        database.executemany(f"INSERT INTO events VALUES (?, ?, ?, {received_us})", events)

    def revert_events(first_sequence: int) -> None:
        count = database.execute("DELETE FROM events WHERE sequence >= ?", (first_sequence,)).rowcount
        database.execute("INSERT INTO rollbacks VALUES (?)", (count,))

    def acknowledge_events() -> None:
        while True:
            time.sleep(1)
            if reader.cursor:
                acknowledging_client.post_json("/v1/events/acknowledge", {"cursor": reader.cursor})

    reader = EventReader(client, database, store_events, revert_events)
    threading.Thread(target=acknowledge_events, daemon=True).start()
    while True:
        reader.read_events()


class AuditBackend:
    """Starts, crashes and checks the processes."""

    def __init__(self, directory: Path, keys_directory: Path, addresses: list[str], rates: dict[str, float]) -> None:
        self.directory, self.keys_directory, self.addresses, self.rates = directory, keys_directory, addresses, rates
        self.databases = {name: open_database(directory / f"{name}.db") for name in (READER_NAME, *rates)}
        for database in self.databases.values():
            database.executescript("""
                CREATE TABLE events (sequence INTEGER PRIMARY KEY, tick INTEGER, payload BLOB, received_us INTEGER);
                CREATE TABLE rollbacks (row_count INTEGER);
                CREATE TRIGGER count_rollback AFTER UPDATE ON commands WHEN old.tick IS NOT NULL AND new.tick IS NULL
                    BEGIN INSERT INTO rollbacks VALUES (1); END;""")
        self.processes = {name: self.start_process(name) for name in self.databases}

    def start_process(self, name: str) -> subprocess.Popen[bytes]:
        addresses = ",".join(random.sample(self.addresses, len(self.addresses)))
        return subprocess.Popen([sys.executable, "-B", __file__, self.directory, self.keys_directory, addresses, name,
                                 str(self.rates.get(name, 0))])

    def kill_processes(self, *names: str) -> None:
        for name in names or self.processes:
            self.processes[name].kill()
            self.processes[name].wait()

    def crash_process(self, name: str) -> None:
        assert self.processes[name].poll() is None, f"{name} has exited"
        self.kill_processes(name)
        self.processes[name] = self.start_process(name)

    def query_value(self, name: str, statement: str) -> Any:
        rows = self.databases[name].execute(statement).fetchall()
        return rows[0][0] or 0 if rows else 0

    def count_events(self) -> int:
        return int(self.query_value(READER_NAME, "SELECT MAX(sequence) FROM events"))

    def get_last_event_tick(self) -> int:
        return int(self.query_value(READER_NAME, "SELECT tick FROM events ORDER BY sequence DESC LIMIT 1"))

    def count_applied_commands(self) -> int:
        statement = "SELECT sequence FROM commands WHERE tick IS NOT NULL ORDER BY sequence DESC LIMIT 1"
        return sum(self.query_value(name, statement) for name in self.rates)

    def count_rolled_back_rows(self) -> dict[str, int]:
        return {name: self.query_value(name, "SELECT SUM(row_count) FROM rollbacks") for name in self.databases}

    def finish_run(self, timeout_s: float) -> None:
        """Submits each producer's last command, and waits until the reader has stored its event."""
        self.kill_processes(*self.rates)
        client = ApiClient(self.addresses, self.keys_directory)
        last_tick = 0
        for producer in self.rates:
            writer = CommandWriter(client, self.databases[producer], producer)
            writer.submit_commands()
            writer.add_commands([ECHO_COMMAND.pack(1, 1, 0)])
            writer.submit_commands()
            last_tick = self.query_value(producer, "SELECT tick FROM commands ORDER BY sequence DESC LIMIT 1")
        deadline = time.monotonic() + timeout_s
        while self.get_last_event_tick() < last_tick and time.monotonic() < deadline:
            time.sleep(0.05)
        self.kill_processes()
        if (tick := self.get_last_event_tick()) < last_tick:
            raise TimeoutError(f"no verdict: the reader is at tick {tick} of {last_tick} after {timeout_s} s")

    def load_commands(self) -> dict[str, list[CommandRow]]:
        return {name: self.databases[name].execute("SELECT data, tick FROM commands ORDER BY sequence").fetchall()
                for name in self.rates}

    def query_events(self) -> sqlite3.Cursor:
        return self.databases[READER_NAME].execute("SELECT sequence, tick, payload FROM events ORDER BY sequence")

    def find_violation(self) -> str | None:
        return find_violation(self.query_events(), self.load_commands())


def main() -> None:
    directory, keys_directory, addresses, name, commands_per_s = sys.argv[1:]
    clients = [ApiClient(addresses.split(","), Path(keys_directory)) for _ in range(2)]
    database = open_database(Path(directory, f"{name}.db"))
    # The tests kill processes, and cut no power.
    database.execute("PRAGMA synchronous = OFF")
    if name == READER_NAME:
        run_reader(clients[0], clients[1], database)
    else:
        run_writer(clients[0], database, name, float(commands_per_s))


if __name__ == "__main__":
    main()
