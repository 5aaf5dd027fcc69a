"""Copies of data directories, moved voters and long stops, none of which may lose an acknowledged input."""

import shutil
import signal
import time
import unittest
from pathlib import Path

from cluster_fixture import TIMEOUT_S, wait_until
from process_fixture import ProcessFixture

LONG_INACTIVITY_S = 3  # Above LostTimeDetector::inactivity_max.
ORIGIN_STAMP_SIZE = 12


class RollbackTest(ProcessFixture):
    def start_copy(self, config: str, *node_ids: int) -> Path:
        """Starts nodes on the cold copy, with admin ports of their own. Returns the path of their configuration."""
        path = self.cluster_directory / "copy.toml"
        path.write_text(config.replace('"data/', '"copy/').replace(":130", ":150"))
        for node_id in node_ids:
            self.start_process(f"copy-{node_id}", "logic", "--id", node_id, "--config", path)
        return path

    def kill_and_reboot_single_voter(self) -> None:
        record_path = self.get_record_path(1)
        self.kill_processes(1)
        record_path.unlink()

    def assert_service_continues(self, players: str) -> None:
        self.wait_for_service(players)
        for node_id in (1, 2, 3):
            self.assertEqual(self.get_node_status(node_id)["conditions"], [])
            self.assertEqual(self.get_statistic(node_id, "session_count"), 2)

    def test_a_cold_copy_at_other_addresses_runs_beside_the_live_cluster(self) -> None:
        self.start_cluster()
        self.take_cold_copy(1, 2, 3)
        players = self.start_players()
        self.wait_for_service(players)
        live_path = self.config_path
        self.config_path = self.start_copy(live_path.read_text().replace(":120", ":140"), 1, 2, 3)
        self.wait_until_ready(1, 2, 3)
        self.assertEqual([self.get_statistic(node_id, "session_count") for node_id in (1, 2, 3)], [0, 0, 0])
        self.config_path = live_path
        self.assert_service_continues(players)

    def test_a_cold_copy_that_dials_the_live_voters_is_refused(self) -> None:
        self.start_cluster()
        self.take_cold_copy(1, 2, 3)
        players = self.start_players()
        self.wait_for_service(players)
        config = self.config_path.read_text()
        for node_id in (1, 2, 3):
            line = f"id = {node_id}\n"
            config = config.replace(line, f'{line}bind_address = "{self.host}:1400{node_id}"\n')
        self.start_copy(config, 1, 2, 3)
        wait_until(lambda: all("another process runs as node" in self.get_log_path(node_id).read_text()
                               for node_id in (1, 2, 3)))
        self.assert_service_continues(players)
        for node_id in (1, 2, 3):
            self.assertNotIn('"is_ready":true', self.get_log_path(f"copy-{node_id}").read_text())

    def test_voters_move_to_other_addresses_one_at_a_time(self) -> None:
        self.start_cluster()
        players = self.start_players()
        self.wait_for_service(players)
        for node_id in (1, 2, 3):
            self.config_path.write_text(self.config_path.read_text().replace(f":1200{node_id}", f":1400{node_id}"))
            self.kill_processes(node_id)
            self.start_node(node_id)
            self.wait_until_ready(1, 2, 3)
            self.wait_for_service(players)
        self.assert_service_continues(players)

    def test_a_voter_moves_beside_a_dead_one(self) -> None:
        self.start_cluster([1, 2, 3, 4])
        players = self.start_players()
        self.wait_for_service(players)
        self.kill_processes(1)
        self.wait_for_service(players)
        self.kill_processes(2)
        self.config_path.write_text(self.config_path.read_text().replace(":12002", ":14002"))
        time.sleep(LONG_INACTIVITY_S)
        self.start_node(2)
        self.wait_until_ready(2, 3, 4)
        self.wait_for_service(players)

    def test_edges_follow_the_successors_of_moved_voters(self) -> None:
        self.start_cluster([1])
        self.kill_processes(1, *self.site_ids)
        self.config_path.write_text(self.config_path.read_text().replace(":12001", ":14001"))
        self.start_node(1)
        for site_id in self.site_ids:
            self.start_node(site_id)
        self.wait_until_ready(1, *self.site_ids)
        players = self.start_players()
        self.wait_for_service(players)
        self.write_config([1, 2])
        self.config_path.write_text(self.config_path.read_text().replace(":12001", ":14001"))
        self.start_node(2)
        self.run_on_leader("member", "add", 2)
        self.wait_for_service(players)
        self.run_on_leader("member", "remove", 1)
        self.kill_processes(1)
        self.wait_for_service(players)

    def test_a_voter_resumes_after_a_long_inactivity_beside_a_dead_one(self) -> None:
        self.start_cluster([1, 2, 3, 4, 5])
        players = self.start_players()
        self.wait_for_service(players)
        self.kill_processes(5, "b")
        self.processes[1].send_signal(signal.SIGSTOP)
        time.sleep(LONG_INACTIVITY_S)
        self.processes[1].send_signal(signal.SIGCONT)
        self.wait_for_service(players)
        self.kill_processes(1, 2, 3, 4)
        time.sleep(LONG_INACTIVITY_S)
        self.start_ready_nodes(1, 2, 3, 4)
        self.wait_for_service(players)

    def test_a_copy_is_recognized_before_its_node_has_written_the_identity_file(self) -> None:
        self.start_cluster([1, 2, 3, 4])
        self.kill_processes(4)
        shutil.rmtree(self.get_data_directory(4))
        self.start_ready_nodes(4)
        self.take_cold_copy(4)
        self.kill_processes(1, 2, 3, 4)
        self.restore_cold_copy(4)
        (self.get_data_directory(4) / "node-identity").unlink(missing_ok=True)
        self.assertRegex(self.run_command("recover", expected_statuses=(2,)), "node 4 at .*is a copy")

    def test_a_single_voter_continues_from_a_copy_only_if_the_operator_accepts_that(self) -> None:
        self.start_cluster([1])
        self.take_cold_copy(1)
        self.wait_for_service(self.start_players())
        self.kill_processes(*self.site_ids)
        self.kill_and_reboot_single_voter()
        self.restore_cold_copy(1)
        for _ in range(2):
            self.assertEqual(self.start_node(1).wait(TIMEOUT_S), 2)
            self.assertRegex(self.get_log_path(1).read_text(), '"event":"failed",.*its data directory is a copy')
        self.assertIn("MAY BE LOST", self.run_command("recover", "--confirm", expected_statuses=(2,)))
        self.recover_cluster("--accept-data-loss")
        self.start_ready_nodes(1)

    def test_a_single_voter_on_an_old_image_refuses_the_edges_that_saw_more(self) -> None:
        self.start_cluster([1])
        self.assert_old_image_is_refused()

    def test_edges_remain_witnesses_after_a_restore_into_a_new_cluster(self) -> None:
        self.start_cluster([1])
        self.run_command("backup", self.directory / "world.backup")
        self.kill_and_reboot_single_voter()
        shutil.rmtree(self.get_data_directory(1))
        self.start_node(1, "--bootstrap")
        self.wait_until_ready(1)
        self.run_on_leader("restore", self.directory / "world.backup")
        self.wait_until_ready(*self.site_ids)
        self.assert_old_image_is_refused()

    def assert_old_image_is_refused(self) -> None:
        self.take_cold_copy(1)
        self.wait_for_service(self.start_players())
        self.kill_and_reboot_single_voter()
        # A disk image keeps the birth time of the identity file. So does overwriting the file with its own stamp.
        stamp = (self.get_data_directory(1) / "node-identity").read_bytes()[-ORIGIN_STAMP_SIZE:]
        for path in self.get_data_directory(1).iterdir():
            if path.is_file() and path.name != "node-identity":
                path.unlink()
        for path in filter(Path.is_file, (self.cluster_directory / "copy" / "1").iterdir()):
            contents = path.read_bytes()
            (self.get_data_directory(1) / path.name).write_bytes(
                contents[:-ORIGIN_STAMP_SIZE] + stamp if path.name == "node-identity" else contents)
        for _ in range(2):
            self.start_node(1)
            self.assertIn("`recover`", self.wait_for_condition(1, "lost_commits"))
            self.assertFalse(self.is_ready(1))
            self.assertEqual(self.get_statistic(1, "subscribed_edge_count"), 0)
            self.kill_processes(1)
        self.recover_cluster("--accept-data-loss")
        self.start_node(1)
        self.wait_until_ready(1, *self.site_ids)


if __name__ == "__main__":
    unittest.main()
