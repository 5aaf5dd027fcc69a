"""A logic node runs at a new address, and its old machine starts it again."""

import shutil
import unittest
from pathlib import Path

from cluster_fixture import wait_until
from process_fixture import ProcessFixture

VOTER_IDS = (1, 2, 3, 4)
LEARNER_ID = 5


class MovedNodeTest(ProcessFixture):
    def move_leadership(self, node_id: int) -> None:
        """Restarts each other leader, which transfers its leadership first."""
        def try_transfer() -> bool:
            self.wait_until_ready(*VOTER_IDS)
            leader_id = self.get_leader_status()["id"]
            if leader_id != node_id:
                self.processes[leader_id].terminate()
                self.processes[leader_id].wait()
                self.start_node(leader_id)
            return bool(leader_id == node_id)

        wait_until(try_transfer)

    def move_first_voter(self) -> Path:
        """Restarts every voter with the new address of voter 1. Returns a copy of the old configuration."""
        old_config_path = shutil.copy(self.config_path, self.cluster_directory / "old.toml")
        self.kill_processes(1)
        self.config_path.write_text(self.config_path.read_text().replace(":12001", ":14001")
                                    .replace(":13001", ":15001").replace('"data/1"', '"data/moved"'))
        self.start_node(1)
        for node_id in VOTER_IDS[1:]:
            self.wait_until_ready(*VOTER_IDS)
            self.kill_processes(node_id)
            self.start_node(node_id)
        return Path(old_config_path)

    def test_a_replacement_displaces_the_old_machine_that_rejoined_during_its_restart(self) -> None:
        self.start_cluster(VOTER_IDS)
        old_config_path = self.move_first_voter()
        self.wait_until_ready(*VOTER_IDS)
        self.kill_processes(1)
        self.start_process("old", "logic", "--id", 1, "--config", old_config_path)
        wait_until(lambda: '"is_ready":true' in self.get_log_path("old").read_text())
        self.start_node(1)
        self.wait_until_ready(*VOTER_IDS)
        self.wait_for_service(self.start_players())

    def test_the_old_machine_of_a_moved_leader_does_not_stall_a_learner(self) -> None:
        self.write_config(VOTER_IDS, learner_ids=[LEARNER_ID])
        self.run_command("keys", "generate")
        for node_id in (*VOTER_IDS, LEARNER_ID):
            self.start_node(node_id, "--bootstrap")
        self.wait_until_ready(*VOTER_IDS, LEARNER_ID)

        old_config_path = self.move_first_voter()  # Only the learner keeps that configuration.
        self.move_leadership(1)

        self.start_process("old", "logic", "--id", 1, "--config", old_config_path)
        wait_until(lambda: "another process runs as node 1" in self.get_log_path(LEARNER_ID).read_text())
        self.assert_learner_advances()
        # The learner now meets both processes at once.
        self.kill_processes(LEARNER_ID)
        self.start_process(LEARNER_ID, "logic", "--id", LEARNER_ID, "--config", old_config_path)
        self.assert_learner_advances()
        self.assertNotIn('"is_ready":true', self.get_log_path("old").read_text())

    def assert_learner_advances(self) -> None:
        expected_tick = self.get_leader_status()["statistics"]["applied_tick"] + 180
        wait_until(lambda: self.get_statistic(LEARNER_ID, "applied_tick") >= expected_tick)
        self.wait_until_ready(LEARNER_ID)


if __name__ == "__main__":
    unittest.main()
