"""A change of the game's rules never forks the world."""

import os
import re
import shutil
import subprocess
import unittest
from pathlib import Path

from cluster_fixture import TIMEOUT_S, wait_until
from process_fixture import NODE_PROGRAM, NodeName, ProcessFixture


class RulesTest(ProcessFixture):
    def setUp(self) -> None:
        super().setUp()
        self.start_cluster()
        self.players = self.start_players()
        wait_until(lambda: self.get_leader_status()["statistics"]["applied_input_count"] > 20)
        self.wait_for_one_world(1, 2, 3)

    def restart_node(self, node_id: int, rules: str, **environment: str) -> None:
        self.processes[node_id].terminate()
        wait_until(lambda: self.processes[node_id].poll() is not None)
        self.start_node(node_id, TEST_RULES=rules, **environment)

    def wait_for_one_world(self, *node_ids: int) -> None:
        """Waits until the nodes have verified the same state hash for a tick after this call."""
        tick = self.get_leader_status()["statistics"]["applied_tick"]

        def have_equal_checkpoints() -> bool:
            statuses = self.get_statuses("logic")
            first, *others = (statuses[node_id]["replica"]["verified_checkpoint"] for node_id in node_ids)
            return first["tick"] > tick and all(other == first for other in others)

        wait_until(have_equal_checkpoints)

    def expect_divergence(self, node_id: int) -> None:
        message = self.wait_for_condition(node_id, "diverged")
        halt = self.get_node_status(node_id)["replica"]["halt"]
        self.assertNotEqual(halt["own_hash"], halt["committed_hash"])
        for expected in (f"tick={halt['tick']} ", f"{halt['own_hash']:016x}", f"{halt['committed_hash']:016x}"):
            self.assertIn(expected, message)
        self.assertFalse(self.is_ready(node_id))
        self.assertEqual(self.get_statistic(node_id, "subscribed_edge_count"), 0)

    def test_an_undeclared_change_halts_the_restarted_node(self) -> None:
        self.restart_node(3, "undeclared")
        self.expect_divergence(3)
        self.assertRegex(self.run_command("status", expected_statuses=(1,)), r"\n3 +not ready")
        self.wait_for_service(self.players)
        self.wait_for_one_world(1, 2)

        self.restart_node(3, "")
        self.wait_until_ready(3)
        self.wait_for_one_world(1, 2, 3)

    def test_an_undeclared_change_halts_all_nodes_after_a_full_stop(self) -> None:
        self.kill_processes(1, 2, 3)
        for node_id in (1, 2, 3):
            self.start_node(node_id, TEST_RULES="undeclared")
        for node_id in (1, 2, 3):
            self.expect_divergence(node_id)

        for node_id in (1, 2, 3):
            self.restart_node(node_id, "")
        self.wait_until_ready(1, 2, 3)
        self.wait_for_one_world(1, 2, 3)
        self.wait_for_service(self.players)

    def test_declared_rules_activate_once_every_member_has_them(self) -> None:
        for node_id in (1, 2):
            self.restart_node(node_id, "declared")
            self.wait_until_ready(1, 2, 3)
        wait_until(lambda: self.get_leader_status()["replica"]["rules_awaited_member_ids"] == [3])
        wait_until(lambda: "wait for member 3" in self.run_command("status", expected_statuses=(0, 1)))
        self.assertIn("twinrender_logic_rules_version 1\n", self.get_metrics(1))
        self.assertIn("twinrender_logic_rules_version_max 2\n", self.get_metrics(1))

        self.restart_node(3, "declared")
        wait_until(lambda: "rules_version=2\n" in self.run_command("status", expected_statuses=(0, 1)))
        self.wait_for_one_world(1, 2, 3)
        self.wait_for_service(self.players)

        self.restart_node(3, "")
        self.assertIn("rules_version=2", self.wait_for_condition(3, "missing_rules"))
        self.restart_node(3, "declared")
        self.wait_until_ready(3)
        self.wait_for_one_world(1, 2, 3)

    def test_rules_activate_although_their_migration_outlasts_the_election_timeout(self) -> None:
        for node_id in (1, 2, 3):
            self.wait_until_ready(1, 2, 3)
            self.restart_node(node_id, "declared", TEST_MIGRATION_MS=str(600 + 200 * node_id))
        wait_until(lambda: "rules_version=2\n" in self.run_command("status", expected_statuses=(0, 1)))
        self.wait_for_one_world(1, 2, 3)

    def test_a_backup_of_earlier_rules_is_converted_on_the_thread_of_the_rules(self) -> None:
        backup_path = self.directory / "world.backup"
        self.run_command("backup", backup_path)
        for node_id in (1, 2, 3):
            self.wait_until_ready(1, 2, 3)
            self.restart_node(node_id, "declared")
        wait_until(lambda: "rules_version=2\n" in self.run_command("status", expected_statuses=(0, 1)))
        self.wait_for_one_world(1, 2, 3)

        def count_migrations(*names: NodeName) -> int:
            return sum(self.get_log_path(name).read_text().count("migrate_state\n") for name in names)

        # A command that has the rules converts the backup itself.
        node_count = count_migrations(1, 2, 3)
        command = self.start_process("restore", "restore", backup_path, "--config", self.config_path,
                                     TEST_RULES="declared")
        self.assertEqual(command.wait(TIMEOUT_S), 0)
        self.assertEqual((count_migrations("restore"), count_migrations(1, 2, 3)), (1, node_count))
        self.run_command("restore", backup_path)
        self.assertGreater(count_migrations(1, 2, 3), node_count)
        self.assertEqual([self.processes[node_id].poll() for node_id in (1, 2, 3)], [None] * 3)
        self.wait_for_one_world(1, 2, 3)

    def test_another_build_of_the_same_rules_version_converts_no_backup(self) -> None:
        backup_path = self.directory / "world.backup"
        self.run_command("backup", backup_path)
        for node_id in (1, 2, 3):
            self.wait_until_ready(1, 2, 3)
            self.restart_node(node_id, "declared")
        wait_until(lambda: "rules_version=2\n" in self.run_command("status", expected_statuses=(0, 1)))
        self.wait_for_one_world(1, 2, 3)
        [build_id] = re.findall(r"Build ID: (\w+)", subprocess.check_output(["readelf", "-n", NODE_PROGRAM], text=True))
        program = self.directory / "outdated_node"
        program.write_bytes(Path(NODE_PROGRAM).read_bytes().replace(bytes.fromhex(build_id), bytes(len(build_id) // 2)))
        program.chmod(0o700)
        output = subprocess.check_output([program, "restore", backup_path, "--config", self.config_path], text=True,
                                         env=os.environ | {"TEST_RULES": "declared"}, timeout=TIMEOUT_S)
        self.assertIn("is restored", output)
        self.assertNotIn("migrate_state", output)
        self.wait_for_one_world(1, 2, 3)

    def test_a_restore_completes_although_its_migration_deposes_each_leader(self) -> None:
        backup_path = self.directory / "world.backup"
        self.run_command("backup", backup_path)
        for node_id in (1, 2, 3):
            self.wait_until_ready(1, 2, 3)
            self.restart_node(node_id, "declared", TEST_MIGRATION_MS="800")
        wait_until(lambda: "rules_version=2\n" in self.run_command("status", expected_statuses=(0, 1)))
        self.wait_for_one_world(1, 2, 3)
        self.run_command("restore", backup_path, "--timeout", TIMEOUT_S)

    def test_a_restore_is_refused_if_a_follower_has_dropped_the_backups_rules(self) -> None:
        backup_path = self.directory / "world.backup"
        self.run_command("backup", backup_path)
        # A new cluster starts with version 2, so no member replays version 1.
        self.kill_processes(1, 2, 3)
        for node_id in (1, 2, 3):
            shutil.rmtree(self.get_data_directory(node_id))
            self.start_node(node_id, "--bootstrap", TEST_RULES="declared")
        self.wait_until_ready(1, 2, 3)
        follower_id = self.get_leader_status()["consensus"]["leader_id"] % 3 + 1
        self.restart_node(follower_id, "newest")
        self.wait_until_ready(1, 2, 3)
        self.wait_for_one_world(1, 2, 3)
        self.assertIn("rules_version=1, which", self.run_command("restore", backup_path, expected_statuses=(1,)))
        self.assertEqual(self.get_leader_status()["replica"]["restore_count"], 0)

        self.restart_node(follower_id, "declared")
        self.wait_until_ready(1, 2, 3)
        self.wait_for_one_world(1, 2, 3)
        self.run_command("restore", backup_path)


if __name__ == "__main__":
    unittest.main()
