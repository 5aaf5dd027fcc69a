"""The command recover, while the edges and their players keep running."""

import json
import re
import shutil
import time
import unittest

from cluster_fixture import TIMEOUT_S, wait_until
from known_issue import expect_known_failure
from process_fixture import ProcessFixture

VOTER_IDS = (1, 2, 3, 4, 5, 6)


class RecoverTest(ProcessFixture):
    def read_data_files(self) -> dict[str, bytes]:
        return {str(path): path.read_bytes() for path in self.cluster_directory.glob("data/*/[!.]*")
                if path.is_file()}

    def count_joins(self) -> int:
        """The load generator joins again after session_rolled_back."""
        events = [json.loads(line) for name in self.site_ids
                  for line in self.get_log_path(name).read_text().split("\n")[:-1]]
        return sum(event.get("kind") == "join" and event["outcome"] == "completed" for event in events)

    def lose_power(self, *survivor_ids: int) -> tuple[str, int]:
        """The last commits lack nodes 1 and 2. Returns the players, and a number of inputs that had been applied."""
        self.start_cluster(VOTER_IDS)
        players = self.start_players()
        self.wait_for_service(players)
        self.kill_processes(1, 2)
        self.wait_for_service(players)
        input_count = self.get_leader_status()["statistics"]["applied_input_count"]
        self.kill_processes(3, 4, 5, 6)
        shutil.copy(self.config_path, self.cluster_directory / "old.toml")
        self.write_config(survivor_ids)
        return players, input_count

    def test_four_of_six_voters_continue_without_a_loss(self) -> None:
        players, input_count = self.lose_power(1, 2, 3, 4)
        files = self.read_data_files()
        plan = self.run_command("recover", expected_statuses=(2,))
        self.assertRegex(plan, r"(?s)log of node [34], with voters \[1, 2, 3, 4].*No acknowledged input is lost, "
                               r"unless at least 2 .*absent voters \[5, 6].*nothing was changed")
        self.assertEqual(self.read_data_files(), files)

        self.recover_cluster("--confirm")
        self.start_ready_nodes(1, 2, 3, 4)
        self.assertGreaterEqual(self.get_statistic(1, "applied_input_count"), input_count)
        self.wait_for_service(players)
        self.assertEqual((self.list_member_ids(1), self.get_statistic(1, "session_count")), ([1, 2, 3, 4], 2))
        self.assertEqual(self.count_joins(), 2)
        [archive_path] = self.get_data_directory(1).glob("replaced-by-*")
        for path in archive_path.glob("log-*"):
            self.assertEqual(path.read_bytes(), files.pop(str(self.get_data_directory(1) / path.name)))
        self.assertFalse([name for name in files if "data/1/log-" in name])

        # A returning machine joins only with an empty directory.
        self.write_config(range(1, 6))
        self.assertEqual(self.start_node(5).wait(TIMEOUT_S), 2)
        self.assertIn("but the configuration has cluster_id", self.get_log_path(5).read_text())
        shutil.rmtree(self.get_data_directory(5))
        self.start_node(5)
        self.run_on_leader("member", "add", 5)
        self.kill_processes(1, 2, 3, 4, 5)
        self.start_ready_nodes(1, 2, 3, 4, 5)
        self.wait_for_service(players)

    def test_a_possible_loss_needs_its_own_confirmation(self) -> None:
        players, _ = self.lose_power(1, 2)
        files = self.read_data_files()
        self.assertRegex(self.run_command("recover", "--confirm", expected_statuses=(2,)),
                         r"(?s)MAY BE LOST, those after index=\d+ in term=\d+ \(tick \d+\).*voters \[3, 4, 5, 6]")
        self.assertEqual(self.read_data_files(), files)
        self.recover_cluster("--accept-data-loss")
        self.start_ready_nodes(1, 2)
        self.wait_for_service(players)
        wait_until(lambda: self.count_joins() > 2)

        # The absent voters are a quorum of the former cluster, to which no edge returns.
        cluster_id = self.get_node_status(1)["consensus"]["cluster_id"]
        for node_id in (3, 4, 5, 6):
            self.start_process(node_id, "logic", "--id", node_id, "--config", self.cluster_directory / "old.toml")
            wait_until(lambda: "foreign_peers" in self.get_log_path(node_id).read_text())
        self.wait_for_service(players)
        self.assertEqual([self.get_node_status(name)["cluster_id"] for name in self.site_ids], [cluster_id] * 2)

    def test_survivors_on_other_machines_serve_their_logs_and_are_fenced(self) -> None:
        players, input_count = self.lose_power(1, 2, 3, 4)
        config = self.config_path.read_text()
        remote_path = self.cluster_directory / "remote.toml"
        remote_path.write_text(config)
        self.config_path.write_text(config.replace('"data/', '"elsewhere/'))
        self.assertIn("recover --serve 1", self.run_command("recover", expected_statuses=(2,)))
        for node_id in (1, 2, 3, 4):
            self.start_process(node_id, "recover", "--serve", node_id, "--config", remote_path)
            wait_until(lambda: "waits at" in self.get_log_path(node_id).read_text())
        self.recover_cluster("--confirm")
        self.assertFalse((self.cluster_directory / "elsewhere").exists())
        for node_id in (1, 2, 3, 4):
            self.assertEqual(self.processes[node_id].wait(TIMEOUT_S), 0)
            self.assertIn(self.cluster_id_line, self.get_log_path(node_id).read_text())
            self.assertEqual(self.start_process(node_id, "logic", "--id", node_id, "--config", remote_path).wait(), 2)
            self.assertIn("needs cluster_id", self.get_log_path(node_id).read_text())
        self.write_config([1, 2, 3, 4])
        self.start_ready_nodes(1, 2, 3, 4)
        self.assertGreaterEqual(self.get_statistic(1, "applied_input_count"), input_count)
        self.wait_for_service(players)

    def test_archived_logs_outlast_the_loss_of_two_chosen_nodes_in_turn(self) -> None:
        node_ids = [1, 2, 3, 4]
        self.start_cluster(node_ids)
        players = self.start_players()
        self.wait_for_service(players)
        input_count = self.get_leader_status()["statistics"]["applied_input_count"]
        self.kill_processes(players, *node_ids)
        output = self.recover_cluster("--confirm")
        for is_move_interrupted in (False, True):
            [holder_id] = re.findall(r"from the log of node (\d+)", output)
            node_ids.remove(int(holder_id))
            for node_id in node_ids:
                self.start_node(node_id)
                wait_until(lambda: list(self.get_data_directory(node_id).glob("replaced-by-*/incarnation")))
            self.kill_processes(*node_ids)
            if is_move_interrupted:
                for node_id in node_ids:
                    [path] = self.get_data_directory(node_id).glob("replaced-by-*/incarnation")
                    path.rename(self.get_data_directory(node_id) / path.name)
            self.write_config(node_ids)
            self.assertRegex(self.run_command("recover", "--confirm", expected_statuses=(2,)),
                             "(?s)replaced-by-.*was archived.*MAY BE LOST")
            output = self.recover_cluster("--accept-data-loss")
        self.start_ready_nodes(*node_ids)
        self.assertGreaterEqual(self.get_statistic(node_ids[0], "applied_input_count"), max(input_count, 1))

    def test_running_nodes_and_unknown_ids_are_refused(self) -> None:
        self.start_cluster([1])
        self.assertIn("stop node 1 first", self.run_command("recover", "--confirm", expected_statuses=(2,)))
        self.assertIn("another process", self.run_command("recover", "--serve", 1, expected_statuses=(1,)))
        self.kill_processes(1)
        for option in ("--from", "--serve"):
            self.assertIn("id=7", self.run_command("recover", option, 7, expected_statuses=(2,)))
        self.start_ready_nodes(1)

    def test_a_cold_copy_replaces_later_directories_only_on_request(self) -> None:
        self.start_cluster([1, 2, 3, 4])
        self.take_cold_copy(1, 2, 3, 4)
        players = self.start_players()
        self.wait_for_service(players)
        self.kill_processes(players, 1, 2, 3, 4)
        self.restore_cold_copy(1, 2, 3)
        plan = self.run_command("recover", "--confirm", expected_statuses=(2,))
        self.assertRegex(plan, "(?s)node 1 at .*is a copy.*from the log of node 4")
        self.assertIn("nodes [4] hold commits", self.recover_cluster("--from", 1, "--accept-data-loss"))
        self.start_ready_nodes(1, 2, 3, 4)
        self.assertEqual(self.get_statistic(4, "session_count"), 0)
        self.wait_for_service(self.start_players())

    def test_a_later_log_does_not_replace_a_cold_copy_without_the_command(self) -> None:
        self.start_cluster([1, 2, 3, 4])
        self.take_cold_copy(1, 2, 3, 4)
        players = self.start_players()
        self.wait_for_service(players)
        self.kill_processes(players, 1, 2, 3, 4)
        self.restore_cold_copy(1, 2, 3)
        for node_id in (1, 2, 3, 4):
            self.start_node(node_id)
        for node_id in (1, 2, 3, 4):
            wait_until(lambda: "lack commits of nodes [4]" in self.wait_for_condition(node_id, "awaiting_voters"))
            self.assertFalse(self.is_ready(node_id))
        self.kill_processes(1, 2, 3, 4)
        self.recover_cluster("--from", 1, "--accept-data-loss")
        self.start_ready_nodes(1, 2, 3, 4)
        self.assertEqual(self.get_statistic(4, "session_count"), 0)

    def test_a_removed_voter_does_not_undo_a_cold_copy_without_the_command(self) -> None:
        self.start_cluster([1, 2, 3])
        self.take_cold_copy(1, 2, 3)
        players = self.start_players()
        wait_until(lambda: self.get_statistic(3, "session_count") == 2)
        self.run_on_leader("member", "remove", 3)
        self.kill_processes(players, *self.site_ids, 1, 2, 3)
        self.restore_cold_copy(1, 2)
        for node_id in (3, 2, 1):
            self.start_node(node_id)
        for node_id in (1, 2):
            wait_until(lambda: "lack commits of nodes [3]" in self.wait_for_condition(node_id, "awaiting_voters"))
            self.assertFalse(self.is_ready(node_id))
        self.kill_processes(3)
        shutil.rmtree(self.get_data_directory(3))
        self.start_node(3)
        self.wait_until_ready(1, 2, 3)
        self.assertEqual((self.list_member_ids(1), self.get_statistic(1, "session_count")), ([1, 2, 3], 0))

    def test_a_later_learner_does_not_undo_a_cold_copy_without_the_command(self) -> None:
        self.start_cluster([1])
        self.take_cold_copy(1)
        self.write_config([1], learner_ids=[9])
        players = self.start_players()
        self.start_node(9)
        self.run_on_leader("member", "add", 9)
        wait_until(lambda: self.get_statistic(9, "session_count") == 2)
        self.kill_processes(players, *self.site_ids, 1, 9)
        self.restore_cold_copy(1)
        self.start_node(9)
        self.assertEqual(self.start_node(1).wait(TIMEOUT_S), 2)
        self.assertIn("node 1 is the only voter, and ", self.get_log_path(1).read_text())
        self.kill_processes(9)
        self.write_config([1])
        self.recover_cluster("--accept-data-loss")
        self.start_ready_nodes(1)
        self.assertEqual((self.list_member_ids(1), self.get_statistic(1, "session_count")), ([1], 0))

    def test_a_running_voter_that_once_moved_does_not_replace_a_cold_copy(self) -> None:
        self.start_cluster([1, 2, 3, 4])
        self.take_cold_copy(1, 2, 3, 4)
        self.kill_processes(4)
        self.restore_cold_copy(4)
        self.start_ready_nodes(4)
        self.wait_for_service(self.start_players())
        self.kill_processes(1, 2, 3)
        self.restore_cold_copy(1, 2, 3)
        for node_id in (1, 2, 3):
            self.start_node(node_id)
        wait_until(lambda: "lack commits of nodes [4]" in self.wait_for_condition(1, "awaiting_voters"))

    def test_the_verdict_promises_nothing_without_a_spare_survivor(self) -> None:
        self.start_cluster([1, 2, 3, 4])
        self.kill_processes(1, 2, 3, 4)
        self.write_config([1, 2])
        plan = self.run_command("recover", expected_statuses=(2,))
        self.assertIn("can be lost if any of voters [1, 2] returned to an old disk image", plan)
        self.assertNotIn("No acknowledged input is lost", plan)

    def test_a_directory_that_a_moved_node_has_left_behind_is_not_intact(self) -> None:
        self.start_cluster([1, 2, 3, 4])
        self.kill_processes(1, 2, 3, 4)
        self.write_config([1, 2])
        # The address is reserved for documentation, and `recover` sends nothing to it.
        self.config_path.write_text(self.config_path.read_text().replace(
            f'\naddress = "{self.host}:{self.get_port(2)}"', '\naddress = "192.0.2.1:7002"'))
        self.assertRegex(self.run_command("recover", "--confirm", expected_statuses=(2,)),
                         r"(?s)node 2 at .*recover --serve 2.*MAY BE LOST")

    def test_a_learner_that_the_configuration_omits_does_not_undo_a_cold_copy(self) -> None:
        self.start_cluster([1])
        self.take_cold_copy(1)
        self.write_config([1], learner_ids=[9])
        players = self.start_players()
        old_config_path = shutil.copy(self.config_path, self.cluster_directory / "old.toml")
        self.start_node(9)
        self.run_on_leader("member", "add", 9)
        wait_until(lambda: self.get_statistic(9, "session_count") == 2)
        self.kill_processes(players, *self.site_ids, 1)
        self.restore_cold_copy(1)
        self.write_config([1])
        self.recover_cluster("--accept-data-loss")
        self.kill_processes(9)
        learner = self.start_process(9, "logic", "--id", 9, "--config", old_config_path)
        self.start_ready_nodes(1)
        self.assertEqual(learner.wait(TIMEOUT_S), 2)
        self.assertEqual((self.list_member_ids(1), self.get_statistic(1, "session_count")), ([1], 0))

    def test_running_edges_follow_a_cold_copy_from_before_a_recovery(self) -> None:
        self.start_cluster([1])
        self.take_cold_copy(1)
        self.kill_processes(1)
        self.recover_cluster("--confirm")
        self.start_ready_nodes(1)
        cluster_id = self.get_node_status(1)["consensus"]["cluster_id"]
        wait_until(lambda: self.get_node_status("a")["cluster_id"] == cluster_id)

        self.kill_processes(1)
        self.restore_cold_copy(1)
        self.recover_cluster("--accept-data-loss")
        self.start_ready_nodes(1)
        self.wait_for_service(self.start_players())
        self.assertNotEqual(self.get_node_status("a")["cluster_id"], cluster_id)

    def test_no_edge_returns_to_the_cluster_that_an_earlier_cold_copy_has_replaced(self) -> None:
        self.site_ids = ["a"]
        self.start_cluster([1])
        self.take_cold_copy(1)
        self.kill_processes(1, "a")
        self.recover_cluster("--confirm")
        abandoned_config = self.config_path.read_text()
        abandoned_directory = self.get_data_directory(1).rename(self.directory / "abandoned")
        self.get_data_directory(1).mkdir()
        self.restore_cold_copy(1)
        self.recover_cluster("--accept-data-loss")
        self.start_ready_nodes(1, "a")
        cluster_id = self.get_node_status("a")["cluster_id"]

        self.kill_processes(1)
        wait_until(lambda: self.get_statistic("a", "feed_lag") > 3)
        shutil.rmtree(self.get_data_directory(1))
        abandoned_directory.rename(self.get_data_directory(1))
        self.config_path.write_text(abandoned_config)
        self.start_ready_nodes(1)
        self.wait_for_condition("a", "foreign_feed_nodes")
        self.assertEqual(self.get_node_status("a")["cluster_id"], cluster_id)

    def test_no_edge_changes_to_an_abandoned_recovery_of_the_same_cluster(self) -> None:
        self.site_ids = []
        self.start_cluster([1, 2])
        self.kill_processes(1, 2)
        self.get_data_directory(3).mkdir()
        self.write_config([1, 3])
        self.recover_cluster("--accept-data-loss")
        abandoned_path = shutil.copy(self.config_path, self.cluster_directory / "abandoned.toml")
        self.cluster_id_line = ""
        self.write_config([2])
        self.recover_cluster("--accept-data-loss")
        self.start_ready_nodes(2)
        self.site_ids = ["a"]
        self.write_config([1, 2, 3])
        self.start_ready_nodes("a")
        cluster_id = self.get_node_status("a")["cluster_id"]

        self.kill_processes(2)
        wait_until(lambda: self.get_statistic("a", "feed_lag") > 3)
        self.start_process(1, "logic", "--id", 1, "--config", abandoned_path)
        # This node only joins, so it must not vouch for the age of its cluster.
        shutil.rmtree(self.get_data_directory(3))
        self.start_process(3, "logic", "--id", 3, "--config", abandoned_path, "--bootstrap")
        self.wait_until_ready(1, 3)
        tick = self.get_statistic(3, "applied_tick")
        wait_until(lambda: self.get_statistic(3, "applied_tick") > tick + 120)
        self.wait_for_condition("a", "foreign_feed_nodes")
        self.assertEqual(self.get_node_status("a")["cluster_id"], cluster_id)

    def restore_backup_from_before_a_recovery(self, restarts_edge: bool) -> None:
        self.site_ids = ["a"]
        self.start_cluster([1])
        backup_path = self.directory / "world.backup"
        self.run_command("backup", backup_path)
        self.kill_processes(1)
        self.recover_cluster("--confirm")
        self.start_ready_nodes(1)
        cluster_id = self.get_node_status(1)["consensus"]["cluster_id"]
        wait_until(lambda: self.get_node_status("a")["cluster_id"] == cluster_id)

        self.kill_processes(1)
        wait_until(lambda: not self.is_ready("a"))
        if restarts_edge:
            self.kill_processes("a")
            self.start_node("a")
            self.get_node_status("a")
        shutil.rmtree(self.get_data_directory(1))
        self.cluster_id_line = ""
        self.write_config([1])
        self.start_node(1, "--bootstrap")
        self.wait_until_ready(1)
        self.run_command("restore", backup_path)

    def test_edges_accept_a_restored_backup_from_before_a_recovery(self) -> None:
        self.restore_backup_from_before_a_recovery(restarts_edge=False)
        self.wait_until_ready("a")

    def test_known_issue_edge_that_started_during_the_outage_accepts_such_a_backup(self) -> None:
        self.restore_backup_from_before_a_recovery(restarts_edge=True)
        # An edge that does not connect never does, so a slow machine cannot turn this failure into a pass.
        deadline = time.monotonic() + 4
        wait_until(lambda: self.is_ready("a") or time.monotonic() > deadline)
        is_ready = self.is_ready("a")
        with expect_known_failure():
            self.assertTrue(is_ready)
        self.kill_processes("a")
        self.start_ready_nodes("a")

    def test_edges_find_a_cluster_that_a_removed_voter_continues(self) -> None:
        self.site_ids = []
        self.start_cluster([1, 2])
        self.site_ids = ["a"]
        self.write_config([1, 2])
        self.config_path.write_text(self.config_path.read_text() + "feed_node_ids = [1]\n")
        self.start_ready_nodes("a")
        self.run_on_leader("member", "remove", 2)
        self.kill_processes(2)
        # The restarted edge learns only the new membership, and its configuration still lists both nodes.
        self.kill_processes("a")
        self.start_ready_nodes("a")
        self.kill_processes(1)
        wait_until(lambda: not self.is_ready("a"))
        self.write_config([2])
        self.recover_cluster("--accept-data-loss")
        self.start_ready_nodes(2)
        self.wait_until_ready("a")

    def test_a_voter_with_only_its_snapshot_copies_the_log(self) -> None:
        self.site_ids = []
        self.start_cluster()
        self.kill_processes(3)
        self.config_path.write_text(self.config_path.read_text().replace("1_000_000", "60"))
        self.start_ready_nodes(3)
        snapshot_path = self.get_data_directory(3) / "snapshot"
        wait_until(snapshot_path.exists)
        self.kill_processes(3)
        for path in set(self.get_data_directory(3).iterdir()) - {snapshot_path}:
            if path.is_file():
                path.unlink()
        snapshot = snapshot_path.read_bytes()
        self.start_ready_nodes(3)
        self.assertEqual((self.get_data_directory(3) / "damaged-snapshot").read_bytes(), snapshot)

    def test_a_directory_is_not_intact_if_a_survivor_has_seen_its_node_on_another(self) -> None:
        self.site_ids = []
        self.start_cluster([1, 2])
        self.kill_processes(1)
        former_directory = self.get_data_directory(1).rename(self.directory / "former")
        positions_path = self.get_data_directory(2) / "peer-positions"
        self.start_ready_nodes(1)
        # The first change may still concern the former directory.
        for _ in range(2):
            positions = wait_until(lambda: positions_path.exists() and positions_path.read_bytes())
            self.kill_processes(1)
            self.start_ready_nodes(1)
            wait_until(lambda: positions_path.read_bytes() != positions)
        self.kill_processes(1, 2)
        shutil.rmtree(self.get_data_directory(1))
        former_directory.rename(self.get_data_directory(1))
        self.assertRegex(self.run_command("recover", expected_statuses=(2,)),
                         r"(?s)node 1 at .*is outdated, since node 2 .*recover --serve 1.*any of voters \[2]")

    def test_an_old_disk_beside_a_moved_directory_needs_no_operator(self) -> None:
        self.start_cluster()
        self.take_cold_copy(1, 2, 3)
        self.wait_for_service(self.start_players())
        self.kill_processes(1, 2, 3)
        shutil.rmtree(self.cluster_directory / "copy" / "3")
        shutil.copytree(self.get_data_directory(3), self.cluster_directory / "copy" / "3")
        self.restore_cold_copy(2, 3)
        self.start_ready_nodes(1, 2, 3)
        self.assertEqual(self.get_statistic(2, "session_count"), 2)

    def test_one_copy_from_the_time_of_a_single_voter_does_not_stop_four(self) -> None:
        self.site_ids = []
        self.start_cluster([1])
        self.take_cold_copy(1)
        for node_id in (2, 3, 4):
            self.write_config(range(1, node_id + 1))
            self.start_node(node_id)
            self.run_on_leader("member", "add", node_id)
        self.kill_processes(1, 2, 3, 4)
        self.restore_cold_copy(1)
        self.start_ready_nodes(1, 2, 3, 4)
        self.assertEqual(self.list_member_ids(1), [1, 2, 3, 4])

    def test_a_quorum_of_empty_voters_awaits_the_command(self) -> None:
        self.start_cluster([1, 2, 3, 4])
        players = self.start_players()
        self.wait_for_service(players)
        self.kill_processes(1, 2, 3, 4)
        for node_id in (1, 2, 3):
            shutil.rmtree(self.get_data_directory(node_id))
        for node_id in (1, 2, 3, 4):
            self.start_node(node_id)
        wait_until(lambda: "a quorum of the voters has empty" in self.wait_for_condition(4, "awaiting_voters"))
        self.kill_processes(1, 2, 3, 4)
        self.assertIn("MAY BE LOST", self.recover_cluster("--accept-data-loss"))
        self.start_ready_nodes(1, 2, 3, 4)
        self.wait_for_service(players)
        self.assertEqual(self.get_statistic(1, "session_count"), 2)

    def test_an_edge_joins_only_the_configured_cluster(self) -> None:
        self.start_cluster([1])
        self.kill_processes("a")
        self.config_path.write_text('cluster_id = "0123456789abcdef"\n' + self.config_path.read_text())
        self.start_node("a")
        self.assertIn("cluster_id=0123456789abcdef", self.wait_for_condition("a", "foreign_feed_nodes"))
        self.assertFalse(self.is_ready("a"))
        for text in ("123", "0" * 16, "0x23456789abcdef"):
            self.cluster_id_line = f'cluster_id = "{text}"\n'
            self.write_config([1])
            self.assertIn("16 hexadecimal digits", self.run_command("config", "validate", expected_statuses=(2,)))


if __name__ == "__main__":
    unittest.main()
