"""A running quorum of the voters keeps the players served."""

import shutil
import unittest

from cluster_fixture import wait_until
from process_fixture import ProcessFixture


class AvailabilityTest(ProcessFixture):
    def test_a_leader_with_a_blocked_disk_is_replaced(self) -> None:
        self.start_cluster()
        players = self.start_players()
        self.wait_for_service(players)
        leader_id = self.get_leader_status()["id"]
        self.get_sync_block_path(leader_id).touch()
        wait_until(lambda: self.get_leader_status()["id"] != leader_id)
        self.wait_for_condition(leader_id, "disk_blocked")
        self.assertFalse(self.is_ready(leader_id))
        self.wait_for_service(players)
        self.get_sync_block_path(leader_id).unlink()
        self.wait_until_ready(leader_id)

    def test_five_of_six_voters_restart_without_a_dead_one(self) -> None:
        self.start_cluster([1, 2, 3, 4, 5, 6])
        players = self.start_players()
        self.wait_for_service(players)
        self.kill_processes(1, 2, 3, 4, 5, 6, "b")
        self.start_ready_nodes(1, 2, 3, 4, 5)
        self.wait_for_service(players)

    def test_three_of_four_voters_restart_once_the_dead_one_starts_empty(self) -> None:
        self.start_cluster([1, 2, 3, 4])
        players = self.start_players()
        self.wait_for_service(players)
        self.kill_processes(1, 2, 3, 4, "b")
        shutil.rmtree(self.get_data_directory(3))
        for node_id in (1, 2, 4):
            self.start_node(node_id)
        wait_until(lambda: "waits for voter 3." in self.wait_for_condition(1, "awaiting_voters"))
        self.assertFalse(self.is_ready(1))
        self.start_node(3)
        self.wait_until_ready(1, 2, 3, 4)
        self.wait_for_service(players)

    def test_a_wall_clock_step_beside_a_dead_voter_stops_nothing(self) -> None:
        step_path = self.directory / "clock-step"
        self.start_cluster([1, 2, 3, 4], TEST_CLOCK_STEP_PATH=str(step_path))
        players = self.start_players()
        self.kill_processes(4)
        self.wait_for_service(players)
        step_path.touch()
        self.wait_for_service(players)
        # The lost time is above the tolerance of 250 ms, and shortens the timeouts of the admin server by as much.
        environments: list[dict[str, str]] = [
            {"TEST_CLOCK_STEP_PATH": str(step_path)}, {}, {"TEST_LOST_TIME_MS": "350"}]
        for environment in environments:
            self.kill_processes(1)
            self.start_node(1, **environment)
            self.wait_for_service(players)

    def test_one_of_three_voters_cannot_confirm_its_disk_beside_a_dead_one(self) -> None:
        step_path = self.directory / "clock-step"
        self.start_cluster(TEST_CLOCK_STEP_PATH=str(step_path))
        players = self.start_players()
        self.wait_for_service(players)
        self.kill_processes(3)
        step_path.touch()
        self.wait_for_service(players)
        self.kill_processes(1)
        self.start_node(1)
        self.expect_wait_for_voter_3()

    def expect_wait_for_voter_3(self) -> None:
        wait_until(lambda: "waits for voter 3." in self.wait_for_condition(1, "awaiting_voters"))
        self.assertFalse(self.is_ready(1))
        self.start_node(3)
        self.wait_until_ready(1, 2, 3)

    def test_a_voter_with_an_empty_disk_names_the_awaited_voter(self) -> None:
        self.start_cluster()
        self.kill_processes(1, 2, 3)
        shutil.rmtree(self.get_data_directory(2))
        self.start_node(1)
        self.start_node(2)
        wait_until(lambda: "waits for voter 3. Start it" in self.wait_for_condition(2, "awaiting_voters"))
        self.assertFalse(self.is_ready(1) or self.is_ready(2))
        self.start_node(3)
        self.wait_until_ready(1, 2, 3)
        wait_until(lambda: "awaiting_voters" not in self.run_command("status", expected_statuses=(0, 1)))

    def test_a_damaged_file_is_named(self) -> None:
        self.start_cluster()
        self.wait_for_service(self.start_players())
        self.kill_processes(3)
        path = max(self.get_data_directory(3).glob("log-*"))
        with open(path, "r+b") as file:
            file.seek(len(path.read_bytes().rstrip(b"\0")) // 2)
            file.write(b"damage")
        self.start_node(3)
        self.assertIn(path.name, self.wait_for_condition(3, "damaged_files"))
        self.wait_until_ready(3)

    def test_edges_follow_the_replacement_of_all_voters(self) -> None:
        self.start_cluster()
        players = self.start_players()
        self.wait_for_service(players)
        for old_id in (1, 2, 3):
            new_id = old_id + 3
            self.write_config(range(old_id, new_id + 1))
            self.start_node(new_id)
            self.run_on_leader("member", "add", new_id)
            self.run_on_leader("member", "remove", old_id)
            self.kill_processes(old_id)
        for site_id in self.site_ids:
            wait_until(lambda: len({4, 5, 6} & set(self.get_node_status(site_id)["connected_feed_node_ids"])) == 2)
        self.wait_for_service(players)

    def test_an_edge_that_starts_beside_dead_feed_nodes_uses_another_logic_node(self) -> None:
        self.start_cluster()
        self.kill_processes("a", 1)
        self.config_path.write_text(self.config_path.read_text().replace('"a"\n', '"a"\nfeed_node_ids = [1]\n'))
        self.start_node("a")
        self.wait_until_ready("a")


if __name__ == "__main__":
    unittest.main()
