"""Nodes change one at a time between this release and the next, while clients of this release play."""

import unittest
from collections.abc import Collection, Iterable
from typing import Any
from unittest import mock

import process_fixture
from cluster_fixture import PROGRAM, TIMEOUT_S, wait_until
from release_fixture import LOGIC_IDS, NEXT_PROGRAM, ReleaseFixture

ADDED_COMMAND_VALUE = 42  # See edit_source.py.


class RollingUpgradeTest(ReleaseFixture):
    def write_config(self, logic_ids: Iterable[int], learner_ids: Collection[int] = ()) -> None:
        super().write_config(logic_ids, learner_ids)
        # A downgraded node then starts from a snapshot of the next release.
        self.config_path.write_text(self.config_path.read_text().replace("1_000_000", "60"))

    def get_replicas(self) -> list[Any]:
        return [self.get_node_status(node_id)["replica"] for node_id in LOGIC_IDS]

    def wait_for_snapshots(self) -> None:
        paths = [self.get_data_directory(node_id) / "snapshot" for node_id in LOGIC_IDS]
        wait_until(lambda: all(path.exists() for path in paths))
        # The first may have been started before this call.
        for _ in range(2):
            times_ns = [path.stat().st_mtime_ns for path in paths]
            wait_until(lambda: all(path.stat().st_mtime_ns != time_ns for path, time_ns in zip(paths, times_ns)))

    def expect_one_world(self, format_version: int, added_value: int) -> None:
        """Each replica verifies a later state hash of the log, and no node has rejected a message."""
        tick = self.get_leader_status()["statistics"]["applied_tick"]
        wait_until(lambda: all(replica["verified_checkpoint"]["tick"] > tick + 60 for replica in self.get_replicas()))
        for node_id, replica in zip(LOGIC_IDS, self.get_replicas()):
            self.assertEqual((replica["halt"], replica["format_version"], replica["last_restore_id"]),
                             (None, format_version, added_value))
            self.assertEqual(self.get_statistic(node_id, "malformed_message_count"), 0)

    def test_play_continues_through_an_upgrade_a_downgrade_and_the_activation(self) -> None:
        self.start_cluster(LOGIC_IDS)
        version = self.get_leader_status()["replica"]["format_version"]
        players = self.start_recorded_players()

        self.restart_nodes(NEXT_PROGRAM, *self.site_ids)
        self.expect_one_world(version, 0)
        self.restart_nodes(NEXT_PROGRAM, *LOGIC_IDS)
        self.assertIn(f"twinrender format activate {version + 1}", self.wait_for_condition(1, "format_upgrade"))
        self.wait_for_snapshots()
        self.expect_one_world(version, 0)
        self.wait_for_service("load")

        self.restart_nodes(PROGRAM, *LOGIC_IDS, *self.site_ids)
        self.expect_one_world(version, 0)
        self.wait_for_service("load")

        self.restart_nodes(NEXT_PROGRAM, *LOGIC_IDS, *self.site_ids)
        self.run_command("format", "activate", version + 1, "--timeout", TIMEOUT_S)
        self.expect_one_world(version + 1, ADDED_COMMAND_VALUE)
        self.wait_for_service("load")

        self.assertEqual(self.get_leader_status()["statistics"]["session_count"], 2)
        self.expect_clean_history(players)

    def test_activation_awaits_every_member_and_ends_downgrades(self) -> None:
        self.start_cluster(LOGIC_IDS)
        version = self.get_leader_status()["replica"]["format_version"]
        self.assertIn("nothing changed", self.run_command("format", "activate", version, "--timeout", TIMEOUT_S))
        self.assertIn(f"at most {version}",
                      self.run_command("format", "activate", version + 1, "--timeout", TIMEOUT_S,
                                       expected_statuses=(1,)))

        self.restart_nodes(NEXT_PROGRAM, 1, 2, 3)
        wait_until(lambda: "member 4 is down or runs an earlier release" in
                   self.run_command("format", "activate", version + 1, "--timeout", 2, expected_statuses=(1,)))
        self.expect_one_world(version, 0)

        self.restart_nodes(NEXT_PROGRAM, 4)
        self.run_command("format", "activate", version + 1, "--timeout", TIMEOUT_S)
        self.assertIn(f"format_version={version + 1}\n", self.run_command("status", expected_statuses=(0, 1)))
        self.wait_for_snapshots()
        self.restart_node(PROGRAM, 4)
        self.assertIn(f"format_version={version + 1}", self.wait_for_condition(4, "missing_format"))
        self.assertFalse(self.is_ready(4))

        self.restart_nodes(NEXT_PROGRAM, 4)
        self.expect_one_world(version + 1, 0)

    def test_new_cluster_starts_with_the_newest_format(self) -> None:
        with mock.patch.object(process_fixture, "NODE_PROGRAM", NEXT_PROGRAM):
            self.start_cluster(LOGIC_IDS)
        self.expect_one_world(self.get_leader_status()["replica"]["format_version_max"], ADDED_COMMAND_VALUE)


if __name__ == "__main__":
    unittest.main()
