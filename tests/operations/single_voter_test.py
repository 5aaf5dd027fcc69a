"""Machines that start their nodes again after `recover` has replaced a single voter or continued its cold copy."""

import re
import shutil
import signal
import time
import unittest

from cluster_fixture import wait_until
from process_fixture import ProcessFixture
from rollback_test import LONG_INACTIVITY_S


class SingleVoterTest(ProcessFixture):
    def start_voter_and_learner(self) -> None:
        self.start_cluster([1])
        self.write_config([1], learner_ids=[9])
        self.start_node(9)
        self.run_on_leader("member", "add", 9)
        self.wait_until_ready(9)
        self.kill_processes(*self.site_ids)
        for site_id in self.site_ids:
            self.start_node(site_id)

    def start_moved_voter(self) -> None:
        """The old machine keeps its directory and its configuration."""
        self.kill_processes(9)
        shutil.copytree(self.get_data_directory(1), self.cluster_directory / "moved")
        config = self.config_path.read_text()
        self.config_path = self.cluster_directory / "moved.toml"
        self.config_path.write_text(
            config.replace(":12001", ":14001").replace(":13001", ":15001").replace("data/1", "moved"))
        self.recover_cluster("--accept-data-loss")
        self.start_process("moved", "logic", "--id", 1, "--config", self.config_path)
        self.start_node(9)
        self.wait_until_ready(1, 9, *self.site_ids)

    def assert_only_moved_voter_serves(self) -> None:
        cluster_id = self.get_node_status(1)["consensus"]["cluster_id"]
        wait_until(lambda: self.processes[1].poll() == 2 or re.search(
            "foreign_peers|peer_connected|connection_rejected|\"is_ready\":true", self.get_log_path(1).read_text()))
        players = self.start_players()
        self.wait_for_service(players)
        self.wait_until_ready(1, 9, *self.site_ids)
        self.assertEqual([self.get_node_status(name)["cluster_id"] for name in self.site_ids], [cluster_id] * 2)
        # Without its voter, the learner must not follow the old machine either.
        self.kill_processes("moved")
        wait_until(lambda: not self.is_ready(9))
        self.assertEqual(self.get_node_status(9)["consensus"]["cluster_id"], cluster_id)
        self.start_process("moved", "logic", "--id", 1, "--config", self.config_path)
        self.wait_until_ready(1, 9)
        self.wait_for_service(players)

    def test_the_old_machine_of_a_moved_single_voter_harms_nobody_after_a_restart(self) -> None:
        self.start_voter_and_learner()
        old_config_path = self.config_path
        self.kill_processes(1)
        self.start_moved_voter()
        self.start_process(1, "logic", "--id", 1, "--config", old_config_path)
        self.assert_only_moved_voter_serves()

    def test_the_old_machine_of_a_moved_single_voter_harms_nobody_after_a_pause(self) -> None:
        self.start_voter_and_learner()
        self.processes[1].send_signal(signal.SIGSTOP)
        time.sleep(LONG_INACTIVITY_S)
        self.start_moved_voter()
        self.processes[1].send_signal(signal.SIGCONT)
        self.assert_only_moved_voter_serves()

    def test_the_old_machine_of_a_moved_single_voter_harms_nobody_without_a_table_for_the_learner(self) -> None:
        self.start_voter_and_learner()
        old_config_path = self.config_path
        self.kill_processes(1)
        self.start_moved_voter()
        old_config_path.write_text(re.sub(r"\[\[logic]]\nid = 9[^\[]*", "", old_config_path.read_text()))
        self.start_process(1, "logic", "--id", 1, "--config", old_config_path)
        self.assert_only_moved_voter_serves()

    def test_former_voters_neither_stop_nor_replace_a_recovered_single_voter(self) -> None:
        self.start_cluster([1])
        self.take_cold_copy(1)
        for node_id in (2, 3):
            self.write_config(range(1, node_id + 1))
            self.start_node(node_id)
            self.run_on_leader("member", "add", node_id)
        self.kill_processes(1, 2, 3)
        old_config_path = shutil.copy(self.config_path, self.cluster_directory / "old.toml")
        self.write_config([1])
        self.restore_cold_copy(1)
        self.recover_cluster("--accept-data-loss")
        self.start_ready_nodes(1)
        players = self.start_players()
        self.wait_for_service(players)
        for node_id in (2, 3):
            self.start_process(node_id, "logic", "--id", node_id, "--config", old_config_path)
        for node_id in (2, 3):
            wait_until(lambda: "foreign_peers" in self.get_log_path(node_id).read_text())
        self.wait_for_service(players)
        self.assertEqual(self.get_statistic(1, "session_count"), 2)
        self.assertNotIn('"is_ready":true', self.get_log_path(2).read_text() + self.get_log_path(3).read_text())


if __name__ == "__main__":
    unittest.main()
