"""Remedies for membership changes, alone and with cold copies."""

import signal
import time
import unittest

from cluster_fixture import TIMEOUT_S, wait_until
from process_fixture import ProcessFixture


class MembershipRemedyTest(ProcessFixture):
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

    def test_member_add_outlasts_a_pause_of_the_voters(self) -> None:
        voter_ids = [1, 2, 3, 4]
        self.start_cluster(voter_ids)
        self.write_config([*voter_ids, 5])
        command = self.start_command("member", "add", 5, "--timeout", TIMEOUT_S)
        wait_until(lambda: 5 in self.list_member_ids(1))
        leader_id = self.get_leader_status()["id"]
        for node_id in voter_ids:
            self.processes[node_id].send_signal(signal.SIGSTOP)
        time.sleep(0.6)
        # The leader is suspended until the others reply.
        self.processes[leader_id].send_signal(signal.SIGCONT)
        time.sleep(0.25)
        for node_id in voter_ids:
            self.processes[node_id].send_signal(signal.SIGCONT)
        self.start_node(5)
        self.assertEqual(command.wait(2 * TIMEOUT_S), 0)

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
