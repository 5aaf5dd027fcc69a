"""The example's world_store.py through restores of the world and of its own database."""

import shutil
import sqlite3
import unittest
import unittest.mock

from api_client import ApiClient, Json
from backend_checker import ECHO_COMMAND
from backend_process_test import BackendFixture
from known_issue import expect_known_failure
from world_store import COMMAND_SIZE_MAX, CommandWriter, Event, EventReader, GenerationFile, open_database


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

    def roll_back_file_system(self, copy: sqlite3.Connection) -> None:
        """Restores copy with a matching generation file. A test cannot set that file's ctime, as a snapshot does."""
        copy.backup(self.database)
        with self.database:
            GenerationFile(self.database).advance_generation()

    def test_store_upgrades_an_earlier_database_and_stops_its_writer(self) -> None:
        """That writer would submit the commands of later producer names again."""
        earlier_database = sqlite3.connect(self.directory / "earlier.db", isolation_level=None)
        self.addCleanup(earlier_database.close)
        earlier_database.execute(
            "CREATE TABLE commands (sequence INTEGER PRIMARY KEY, payload BLOB NOT NULL, tick INTEGER)")
        earlier_database.execute("INSERT INTO commands (payload) VALUES (?)", (ECHO_COMMAND.pack(1, 1, 1),))
        database = open_database(self.directory / "earlier.db")
        self.addCleanup(database.close)
        writer = CommandWriter(self.client, database, "p")
        writer.add_commands([ECHO_COMMAND.pack(1, 1, 2)])
        writer.submit_commands()
        self.assertEqual(self.read_values(), [1, 2])
        with self.assertRaisesRegex(sqlite3.OperationalError, "payload"):
            earlier_database.execute("SELECT payload FROM commands")
        # Its first statement, for a world that has none of its name's commands.
        with self.assertRaisesRegex(sqlite3.OperationalError, "tick"):
            earlier_database.execute("UPDATE commands SET tick = NULL WHERE sequence >= 1 AND tick IS NOT NULL")
        self.assertEqual(earlier_database.execute("SELECT COUNT(tick) FROM commands").fetchone(), (2,))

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

    def test_known_issue_backup_of_an_undone_history_has_its_acknowledged_events(self) -> None:
        self.run_command("backup", self.directory / "earlier")
        self.emit_values(1)
        self.assertEqual(self.read_values(), [1])
        self.run_command("backup", self.directory / "later")
        self.run_command("restore", self.directory / "earlier")
        self.assertEqual(self.read_values(), [])
        with self.database:
            self.database.execute("DELETE FROM undone_events")
        self.run_command("restore", self.directory / "later")
        values = self.read_values()
        with expect_known_failure():
            self.assertEqual(values, [1])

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

    def check_return_to_undone_world(self, expected_values: list[int]) -> None:
        """The database and the world return to their present state, and then only the world returns to a later one."""
        self.run_command("backup", self.directory / "earlier")
        copy = self.copy_database()
        self.submit_values(2, 3)
        self.run_command("backup", self.directory / "later")
        self.run_command("restore", self.directory / "earlier")
        self.roll_back_file_system(copy)
        self.submit_values(4)
        self.run_command("restore", self.directory / "later")
        self.submit_values(5)
        self.assertEqual(self.read_values(), expected_values)

    def test_store_skips_no_command_in_a_world_of_an_undone_database(self) -> None:
        self.submit_values(1)
        self.check_return_to_undone_world([1, 2, 3, 4, 5])

    def test_store_skips_no_command_after_a_return_to_an_empty_database(self) -> None:
        self.check_return_to_undone_world([2, 3, 4, 5])

    def copy_around_pending_values(self, *values: int) -> tuple[sqlite3.Connection, sqlite3.Connection]:
        """Submits the value 1. Returns copies of the database from before and after it has stored values."""
        self.submit_values(1)
        earlier_copy = self.copy_database()
        CommandWriter(self.client, self.database, "p").add_commands(ECHO_COMMAND.pack(1, 1, value) for value in values)
        return earlier_copy, self.copy_database()

    def test_store_skips_no_pending_command_of_an_undone_database(self) -> None:
        earlier_copy, later_copy = self.copy_around_pending_values(2, 3)
        self.roll_back_file_system(earlier_copy)
        self.submit_values(2, 4, 5)
        self.roll_back_file_system(later_copy)
        self.submit_values(6)
        self.assertEqual(self.read_values(), [1, 2, 4, 5, 3, 6])

    def test_store_skips_no_pending_command_that_the_world_cannot_compare(self) -> None:
        earlier_copy, later_copy = self.copy_around_pending_values(2)
        earlier_copy.backup(self.database)
        for _ in range(65):
            self.submit_values(3)
        later_copy.backup(self.database)
        self.submit_values(4)
        self.assertEqual(self.read_values(), [1, *[3] * 65, 2, 4])

    def test_store_repeats_no_pending_command_that_was_applied_after_the_backup(self) -> None:
        _, later_copy = self.copy_around_pending_values(2)
        for _ in range(65):
            self.submit_values(3)
        later_copy.backup(self.database)
        with self.assertLogs(level="WARNING"):
            self.submit_values(4)
        self.assertEqual(self.read_values(), [1, 2, *[3] * 65, 4])

    def test_store_skips_no_pending_command_if_the_world_is_restored_too(self) -> None:
        earlier_copy, later_copy = self.copy_around_pending_values(2)
        self.run_command("backup", self.directory / "earlier")
        earlier_copy.backup(self.database)
        self.submit_values(3)
        self.run_command("backup", self.directory / "later")
        self.run_command("restore", self.directory / "earlier")
        later_copy.backup(self.database)
        self.submit_values(4)
        self.run_command("restore", self.directory / "later")
        self.submit_values(5)
        self.assertEqual(self.read_values(), [1, 3, 2, 4, 5])

    def test_store_notices_a_restore_that_includes_its_generation_file(self) -> None:
        self.submit_values(1)
        path = self.directory / "store.db-generation"
        earlier_copy, copy_path = self.copy_database(), shutil.copy2(path, self.directory / "copy")
        CommandWriter(self.client, self.database, "p").add_commands([ECHO_COMMAND.pack(1, 1, 2)])
        later_copy = self.copy_database()
        earlier_copy.backup(self.database)
        shutil.move(copy_path, path)
        # The payload of the pending command, so that no comparison can distinguish the two.
        self.submit_values(2)
        later_copy.backup(self.database)
        self.submit_values(3)
        self.assertEqual(self.read_values(), [1, 2, 2, 3])

    def test_known_issue_store_skips_no_pending_command_after_two_rollbacks_of_the_file_system(self) -> None:
        earlier_copy, later_copy = self.copy_around_pending_values(2)
        self.roll_back_file_system(earlier_copy)
        for _ in range(65):
            self.submit_values(3)
        self.roll_back_file_system(later_copy)
        with self.assertLogs(level="WARNING"):
            self.submit_values(4)
        values = self.read_values()
        self.assertIn(4, values)
        with expect_known_failure():
            self.assertIn(2, values)

    def test_store_keeps_the_order_of_two_names_through_a_restore_between_their_batches(self) -> None:
        self.run_command("backup", self.directory / "empty")
        self.submit_values(1)
        self.run_command("restore", self.directory / "empty")
        self.submit_values(2)
        writer = CommandWriter(self.client, self.database, "p")
        writer.add_commands([ECHO_COMMAND.pack(1, 1, 3)])
        post_json, restore_paths = self.client.post_json, [self.directory / "empty"]

        def restore_before_commands(path: str, body: Json) -> Json:
            if body["payloads"] and restore_paths:
                self.run_command("restore", restore_paths.pop())
            return post_json(path, body)

        with unittest.mock.patch.object(self.client, "post_json", restore_before_commands):
            writer.submit_commands()
        self.assertEqual((restore_paths, self.read_values()), ([], [1, 2, 3]))

    def test_store_takes_one_producer_name_per_history(self) -> None:
        for value in range(3):
            self.submit_values(value)
        self.assertEqual(self.database.execute("SELECT COUNT(*) FROM producers").fetchone(), (1,))

    def test_store_refuses_an_oversized_command_before_it_numbers_any(self) -> None:
        writer = CommandWriter(self.client, self.database, "p")
        with self.assertRaisesRegex(ValueError, f"size={COMMAND_SIZE_MAX + 1}"):
            writer.add_commands([ECHO_COMMAND.pack(1, 1, 1), bytes(COMMAND_SIZE_MAX + 1)])
        writer.add_commands([bytes(COMMAND_SIZE_MAX)])
        self.submit_values(2)
        self.assertEqual(self.read_values(), [2])


if __name__ == "__main__":
    unittest.main()
