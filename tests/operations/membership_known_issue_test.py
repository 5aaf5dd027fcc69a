"""Remedies and known issues of membership changes, alone and with cold copies."""

import shutil
import unittest

from cluster_fixture import wait_until
from known_issue import expect_known_failure
from process_fixture import ProcessFixture


class MembershipKnownIssueTest(ProcessFixture):
    def restore_cold_copy(self, *node_ids: int) -> None:
        for node_id in node_ids:
            shutil.rmtree(self.get_data_directory(node_id))
            (self.cluster_directory / "copy" / str(node_id)).rename(self.get_data_directory(node_id))

    def list_member_ids(self, node_id: int) -> list[int]:
        return [member["id"] for member in self.get_node_status(node_id)["members"]]

    def wait_for_restore_conflict(self, node_id: int, holder_id: int) -> None:
        wait_until(lambda: f"node {holder_id} has commits that" in self.wait_for_condition(node_id, "awaiting_voters"))
        self.assertFalse(self.is_ready(node_id))

    def restart_with_empty_directory(self, node_id: int) -> None:
        self.kill_processes(node_id)
        shutil.rmtree(self.get_data_directory(node_id))
        self.start_node(node_id)

    def test_a_later_learner_does_not_undo_the_restore_of_a_cold_copy(self) -> None:
        # A single voter awaits its learner's reply, so the order of the starts does not affect the result.
        self.start_cluster([1])
        self.take_cold_copy(1)
        players = self.start_players()
        wait_until(lambda: self.get_statistic(1, "session_count") == 2)
        self.write_config([1, 9])
        self.config_path.write_text(self.config_path.read_text().replace("id = 9\n", "id = 9\nvoter = false\n"))
        self.start_node(9)
        self.run_on_leader("member", "add", 9)
        wait_until(lambda: any(f"{self.host}:{self.get_port(9)}".encode() in path.read_bytes()
                               for path in self.get_data_directory(9).glob("log-*")))  # Its membership entry is stored.
        self.kill_processes(players, *self.site_ids, 1, 9)
        self.restore_cold_copy(1)
        for node_id in (9, 1):
            self.start_node(node_id, "--accept-data-loss")
        self.wait_for_restore_conflict(1, 9)
        self.restart_with_empty_directory(9)
        self.wait_until_ready(1)
        self.assertEqual((self.list_member_ids(1), self.get_statistic(1, "session_count")), ([1], 0))

    def restore_beside_removed_voter(self) -> None:
        self.start_cluster()
        self.take_cold_copy(1, 2, 3)
        players = self.start_players()
        wait_until(lambda: self.get_statistic(3, "session_count") == 2)
        self.run_on_leader("member", "remove", 3)
        self.kill_processes(players, *self.site_ids, 1, 2, 3)
        self.restore_cold_copy(1, 2)
        for node_id in (3, 2, 1):
            self.start_node(node_id)
        for node_id in (1, 2):
            self.wait_for_restore_conflict(node_id, 3)

    def test_a_removed_voter_does_not_undo_the_restore_of_a_cold_copy(self) -> None:
        self.restore_beside_removed_voter()
        self.restart_with_empty_directory(3)
        self.wait_until_ready(1, 2, 3)
        self.assertEqual((self.list_member_ids(1), self.get_statistic(1, "session_count")), ([1, 2, 3], 0))

    def test_remedy_for_old_copies_keeps_the_later_commits(self) -> None:
        self.restore_beside_removed_voter()
        self.restart_with_empty_directory(2)
        self.wait_until_ready(1, 2)
        self.assertEqual(self.get_statistic(1, "session_count"), 2)

    def test_known_issue_an_old_disk_beside_a_moved_directory_needs_no_operator(self) -> None:
        self.start_cluster()
        self.take_cold_copy(1, 2, 3)
        record_path = self.get_record_path(3)
        self.kill_processes(1, 2, 3)
        record_path.unlink()
        shutil.rmtree(self.cluster_directory / "copy" / "3")
        shutil.copytree(self.get_data_directory(3), self.cluster_directory / "copy" / "3")
        for node_id in (1, 2):
            self.start_node(node_id)
        self.wait_until_ready(1, 2)
        tick = self.get_statistic(1, "applied_tick")
        wait_until(lambda: self.get_statistic(1, "applied_tick") > tick)
        self.kill_processes(2)
        wait_until(lambda: self.get_node_status(1)["consensus"]["leader_id"] != 1)
        self.restore_cold_copy(2, 3)
        for node_id in (2, 3):
            self.start_node(node_id)
        wait_until(lambda: self.is_ready(3) or "node 1 has commits that" in self.get_log_path(3).read_text())
        with expect_known_failure():
            self.assertTrue(self.is_ready(3))

    def test_remedy_for_a_voter_that_only_a_cold_copy_lists(self) -> None:
        self.start_cluster()
        self.take_cold_copy(1, 2, 3)
        self.run_on_leader("member", "remove", 3)
        self.kill_processes(*self.site_ids, 1, 2, 3)
        self.write_config([1, 2])
        self.restore_cold_copy(1, 2)
        for node_id in (1, 2):
            self.start_node(node_id)
        [message] = wait_until(lambda: [condition["message"] for condition in self.get_node_status(1)["conditions"]
                                        if "waits for voter 3" in condition["message"]])
        self.assertNotIn("delete it from this node's configuration", message)
        self.assertIn("put its [[logic]] table back, start it with an empty directory", message)
        self.write_config([1, 2, 3])
        self.restore_cold_copy(3)
        self.start_node(3)
        self.wait_until_ready(1, 2, 3)

    def test_remedy_for_a_node_that_awaits_member_add(self) -> None:
        self.start_cluster()
        self.write_config([1, 2, 3, 4])
        self.start_node(4)
        wait_until(lambda: self.list_member_ids(4) == [1, 2, 3])
        codes = wait_until(lambda: {"lagging", "no_membership"} & set(self.list_load_independent_conditions(4)))
        self.assertIn("no_membership", codes)
        self.assertIn("`member add 4`", self.wait_for_condition(4, "no_membership"))

    def test_remedy_for_the_former_address_of_a_moved_voter(self) -> None:
        self.start_cluster()
        self.kill_processes(3)
        self.config_path.write_text(self.config_path.read_text().replace(":12003", ":14003"))
        self.start_node(3)
        self.wait_until_ready(1, 2, 3)
        self.write_config([1, 2, 3, 4])
        config = self.config_path.read_text()
        self.config_path.write_text(config.replace(":12003", ":14003").replace(":12004", ":12003"))
        self.start_node(4)

        def try_add_member() -> list[str]:
            """Returns no lines after an unrelated error, as during an election."""
            output = self.run_command("member", "add", 4, expected_statuses=(0, 1, 2))
            return output.splitlines() if "error:" not in output or ":12003" in output else []

        output = "\n".join(wait_until(try_add_member))
        self.assertNotIn("remove it first", output)
        self.wait_until_ready(1, 2, 3, 4)
        self.assertEqual(self.list_member_ids(4), [1, 2, 3, 4])


if __name__ == "__main__":
    unittest.main()
