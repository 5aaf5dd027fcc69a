"""The example's world_store.py through restores of the world and of its own database."""

import sqlite3
import unittest

from api_client import ApiClient
from backend_checker import ECHO_COMMAND
from backend_process_test import BackendFixture
from world_store import COMMAND_SIZE_MAX, CommandWriter, Event, EventReader, open_database


class WorldStoreTest(BackendFixture):
    def setUp(self) -> None:
        super().setUp()
        self.start_cluster([1])
        self.client = ApiClient([self.get_address(1)], self.keys_directory)
        self.database = open_database(self.directory / "store.db")
        self.addCleanup(self.database.close)
        self.database.execute("CREATE TABLE events (sequence INTEGER PRIMARY KEY, tick INTEGER, payload BLOB)")

    def submit_values(self, *values: int) -> None:
        writer = CommandWriter(self.client, self.database, "p")
        writer.add_commands(ECHO_COMMAND.pack(1, 1, value) for value in values)
        writer.submit_commands()

    def emit_values(self, *values: int) -> None:
        """Unlike the commands of submit_values(), these are not resubmitted after a restore."""
        with open_database(self.directory / f"{values[0]}.db") as database:
            writer = CommandWriter(self.client, database, str(values[0]))
            writer.add_commands(ECHO_COMMAND.pack(1, 1, value) for value in values)
            writer.submit_commands()

    def read_values(self) -> list[int]:
        """Stores and acknowledges every event, and returns the values of all stored ones."""
        def store_events(events: list[Event]) -> None:
            self.database.executemany("INSERT INTO events VALUES (?, ?, ?)", events)

        def revert_events(first_sequence: int) -> None:
            self.database.execute("DELETE FROM events WHERE sequence >= ?", (first_sequence,))

        reader = EventReader(self.client, self.database, store_events, revert_events)
        reader.read_events(0)
        reader.acknowledge_events()
        rows = self.database.execute("SELECT payload FROM events ORDER BY sequence")
        return [int.from_bytes(payload[8:16], "little") for payload, in rows]

    def copy_database(self) -> sqlite3.Connection:
        copy = sqlite3.connect(":memory:")
        self.addCleanup(copy.close)
        self.database.backup(copy)
        return copy

    def test_store_follows_the_world_between_histories_that_share_sequence_numbers(self) -> None:
        histories: dict[str, list[int]] = {}

        def extend_history(name: str, *values: int) -> None:
            self.emit_values(*values)
            histories[name] = self.read_values()
            self.run_command("backup", self.directory / name)

        def restore_history(name: str) -> None:
            self.run_command("restore", self.directory / name)
            self.assertEqual(self.read_values(), histories[name], name)

        extend_history("root", 1)
        extend_history("left", 2, 3)
        extend_history("left_leaf", 4)
        restore_history("root")
        extend_history("right", 5, 6, 7, 8)
        self.assertEqual((histories["left_leaf"], histories["right"]), ([1, 2, 3, 4], [1, 5, 6, 7, 8]))
        for name in ("left", "right", "root", "left_leaf", "left", "right", "left_leaf"):
            restore_history(name)
        self.assertEqual(self.database.execute("SELECT * FROM lost_events").fetchall(), [])

    def test_store_continues_after_its_database_has_returned_to_a_backup(self) -> None:
        self.run_command("backup", self.directory / "empty")
        self.submit_values(1)
        self.read_values()
        copy = self.copy_database()
        self.submit_values(2, 3)
        self.assertEqual(self.read_values(), [1, 2, 3])
        copy.backup(self.database)
        self.submit_values(4)
        self.submit_values(5)
        with self.assertLogs(level="ERROR") as logs:
            self.assertEqual(self.read_values(), [1, 4, 5])
        self.assertIn("events 2 to 3", logs.output[0])
        self.assertEqual(self.database.execute("SELECT first_sequence, last_sequence FROM lost_events").fetchall(),
                         [(2, 3)])
        self.run_command("restore", self.directory / "empty")
        self.submit_values(6)
        self.assertEqual(self.read_values(), [1, 4, 5, 6])

    def test_store_refuses_an_oversized_command_before_it_numbers_any(self) -> None:
        writer = CommandWriter(self.client, self.database, "p")
        with self.assertRaisesRegex(ValueError, f"size={COMMAND_SIZE_MAX + 1}"):
            writer.add_commands([ECHO_COMMAND.pack(1, 1, 1), bytes(COMMAND_SIZE_MAX + 1)])
        writer.add_commands([bytes(COMMAND_SIZE_MAX)])
        self.submit_values(2)
        self.assertEqual(self.read_values(), [2])


if __name__ == "__main__":
    unittest.main()
