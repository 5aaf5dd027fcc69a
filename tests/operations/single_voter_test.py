"""Machines that start their nodes again after a single voter has replaced them."""

import re
import shutil
import signal
import time
import unittest
from collections.abc import Callable

from cluster_fixture import TIMEOUT_S, wait_until
from known_issue import expect_known_failure
from process_fixture import ProcessFixture
from rollback_test import LONG_INACTIVITY_S


class SingleVoterTest(ProcessFixture):
    def start_voter_and_learner(self) -> None:
        self.start_cluster([1])
        self.write_config([1, 9])
        self.config_path.write_text(self.config_path.read_text().replace("id = 9\n", "id = 9\nvoter = false\n"))
        self.start_node(9)
        self.run_on_leader("member", "add", 9)
        self.wait_until_ready(9)
        self.kill_processes(*self.site_ids)
        for site_id in self.site_ids:
            self.start_node(site_id)

    def start_moved_voter(self) -> None:
        shutil.copytree(self.get_data_directory(1), self.cluster_directory / "moved")
        config = self.config_path.read_text()
        self.config_path = self.cluster_directory / "moved.toml"
        self.config_path.write_text(
            config.replace(":12001", ":14001").replace(":13001", ":15001").replace("data/1", "moved"))
        self.start_process("moved", "logic", "--id", 1, "--config", self.config_path, "--accept-data-loss")
        self.wait_until_ready(1)
        index = self.get_node_status(1)["consensus"]["last_index"]
        wait_until(lambda: self.get_node_status(9)["consensus"]["applied_index"] > index)

    def assert_only_moved_voter_serves(self) -> None:
        self.assertEqual(self.processes[1].wait(TIMEOUT_S), 2)
        self.assertIn("has since run on another data directory", self.get_log_path(1).read_text())
        self.wait_for_service(self.start_players())
        self.wait_until_ready(1, 9, *self.site_ids)

    def test_the_old_machine_of_a_moved_single_voter_exits_after_a_restart(self) -> None:
        self.start_voter_and_learner()
        old_config_path = self.config_path
        self.kill_processes(1)
        self.start_moved_voter()
        for _ in range(2):
            self.start_process(1, "logic", "--id", 1, "--config", old_config_path).wait(TIMEOUT_S)
        self.assert_only_moved_voter_serves()

    def test_the_old_machine_of_a_moved_single_voter_exits_after_a_pause(self) -> None:
        self.start_voter_and_learner()
        self.kill_processes(1)
        self.start_node(1, "--accept-data-loss")
        self.wait_for_service(self.start_players())
        self.processes[1].send_signal(signal.SIGSTOP)
        time.sleep(LONG_INACTIVITY_S)
        self.start_moved_voter()
        self.processes[1].send_signal(signal.SIGCONT)
        self.assert_only_moved_voter_serves()

    def test_the_old_machine_of_a_moved_single_voter_exits_without_a_table_for_the_learner(self) -> None:
        self.start_voter_and_learner()
        old_config_path = self.config_path
        self.kill_processes(1)
        self.start_moved_voter()
        old_config_path.write_text(re.sub(r"\[\[logic]]\nid = 9[^\[]*", "", old_config_path.read_text()))
        self.start_process(1, "logic", "--id", 1, "--config", old_config_path)
        self.assert_only_moved_voter_serves()

    def move_voter(self) -> Callable[[], None]:
        """Returns a function that starts the old machine's node without a reboot, and waits until it leads."""
        self.start_voter_and_learner()
        old_config_path = self.config_path
        record_path = self.get_record_path(1)
        self.kill_processes(1)
        record = record_path.read_bytes()
        self.start_moved_voter()

        def start_old_voter() -> None:
            # On another machine, the moved voter would not have erased this record.
            record_path.touch(0o600)
            record_path.write_bytes(record)
            self.start_process(1, "logic", "--id", 1, "--config", old_config_path)
            wait_until(lambda: re.search('"code":"lost_commits"|"is_ready":true', self.get_log_path(1).read_text()))

        return start_old_voter

    def expect_known_learner_exit(self) -> None:
        wait_until(lambda: any(self.processes[node_id].poll() == 2 for node_id in (1, 9)))
        with expect_known_failure():
            self.assertNotIn("the log has forked", self.get_log_path(9).read_text())

    def test_known_issue_old_machine_does_not_stop_a_paused_learner_while_the_moved_voter_runs(self) -> None:
        start_old_voter = self.move_voter()
        self.wait_for_service(self.start_players())
        self.processes[9].send_signal(signal.SIGSTOP)
        start_old_voter()
        self.processes[9].send_signal(signal.SIGCONT)
        self.expect_known_learner_exit()
        self.assertIsNone(self.processes["moved"].poll())

    def test_known_issue_old_machine_of_a_moved_single_voter_does_not_stop_the_learner(self) -> None:
        start_old_voter = self.move_voter()
        self.kill_processes(9)
        self.start_node(9)
        self.wait_until_ready(9)
        self.wait_for_service(self.start_players())
        start_old_voter()
        self.kill_processes("moved")
        self.expect_known_learner_exit()

    def start_former_voters_after_restore(self) -> None:
        self.start_cluster([1])
        self.take_cold_copy(1)
        for node_id in (2, 3):
            self.write_config(range(1, node_id + 1))
            self.start_node(node_id)
            self.run_on_leader("member", "add", node_id)
        self.kill_processes(1, 2, 3)
        old_config_path = shutil.copy(self.config_path, self.cluster_directory / "old.toml")
        self.write_config([1])
        shutil.rmtree(self.get_data_directory(1))
        (self.cluster_directory / "copy" / "1").rename(self.get_data_directory(1))
        voter = self.start_node(1, "--accept-data-loss")
        self.wait_for_service(self.start_players())
        former_voters = [self.start_process(node_id, "logic", "--id", node_id, "--config", old_config_path)
                         for node_id in (2, 3)]
        wait_until(lambda: any(process.poll() == 2 for process in (voter, *former_voters)))

    def test_known_issue_former_voters_do_not_stop_a_restored_single_voter(self) -> None:
        self.start_former_voters_after_restore()
        with expect_known_failure():
            self.assertNotIn("the log has forked", self.get_log_path(1).read_text())

    def test_remedy_for_former_voters_keeps_the_restored_history(self) -> None:
        self.start_former_voters_after_restore()
        self.assertRegex(self.get_log_path(1).read_text(),
                         "cannot tell which.*To keep this node's history, stop the other.*restart this node unchanged")
        self.kill_processes(2, 3, *self.site_ids)
        self.start_node(1)
        self.wait_until_ready(1)
        self.assertEqual(self.get_statistic(1, "session_count"), 2)


if __name__ == "__main__":
    unittest.main()
