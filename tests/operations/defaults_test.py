"""What an operator gets without options, and what a node says when it starts."""

import json
import os
import struct
import subprocess
import time
import unittest

from cluster_fixture import PROGRAM, TIMEOUT_S, request_api, wait_until
from process_fixture import NodeName, ProcessFixture


class DefaultsTest(ProcessFixture):
    def test_a_token_lasts_an_hour(self) -> None:
        self.write_config([1])
        self.run_command("keys", "generate")
        start_s = int(time.time())
        _, _, expiry_s = struct.unpack_from("<IQq", bytes.fromhex(self.run_command("token", "issue")))
        self.assertTrue(start_s <= expiry_s - 3600 <= time.time(), expiry_s - start_s)

    def test_the_dashboard_adds_a_player_only_on_request(self) -> None:
        self.start_cluster([1])
        for options in ((), ("--no-demo-player",)):
            with self.assertRaisesRegex(OSError, "404"):
                request_api(self.start_dashboard(*options)[1], "api/player")
        self.assertTrue(request_api(self.start_dashboard("--demo-player")[1], "api/player"))

    def test_status_fails_until_every_node_is_ready(self) -> None:
        self.write_config([1])
        self.run_command("keys", "generate")
        names: list[NodeName] = [1, "a", "b"]
        for name in names:
            self.start_node(name)
            self.get_node_status(name)
        self.assertIn("--bootstrap", wait_until(lambda: self.get_node_status(1)["conditions"])[0]["message"])
        self.assertRegex(self.run_command("status", expected_statuses=(1,)), r"\na +not ready .* no feed")
        self.assertIn("twinrender_edge_feed_lag_seconds +Inf\n", self.get_metrics("a"))

        self.kill_processes(1)
        self.start_node(1, "--bootstrap")
        self.wait_until_ready(1, "a", "b")
        self.run_command("drain", "a")
        wait_until(lambda: subprocess.run([PROGRAM, "status", "--config", self.config_path]).returncode == 0)
        self.run_command("drain", "b")
        self.run_command("status", expected_statuses=(1,))

    def test_voters_without_bootstrap_say_why_they_wait(self) -> None:
        self.write_config([1, 2, 3])
        self.run_command("keys", "generate")
        for node_id in (1, 2, 3):
            self.start_node(node_id)
        for node_id in (1, 2, 3):
            wait_until(lambda: "--bootstrap" in self.get_log_path(node_id).read_text())
        self.assertIn("--bootstrap", self.run_command("status", expected_statuses=(1,)))

    def test_an_edge_warns_of_missing_resources_at_its_start(self) -> None:
        self.write_config([1])
        self.run_command("keys", "generate")
        self.config_path.write_text(self.config_path.read_text() + "max_sessions = 100_000\nworker_count = 2\n")
        cores = os.sched_getaffinity(0)
        self.addCleanup(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, {min(cores)})
        self.start_node("b")
        wait_until(lambda: "feed_node_unreachable" in self.get_log_path("b").read_text())
        events = map(json.loads, self.get_log_path("b").read_text().split("\n")[:-1])
        self.assertEqual([event["resource"] for event in events if event["event"] == "resource_warning"],
                         ["socket_buffers", "cpu"])

    def test_a_port_that_browsers_block_is_named(self) -> None:
        self.write_config([1])
        self.run_command("keys", "generate")
        self.config_path.write_text(self.config_path.read_text().replace(f':{self.get_port("b")}"', ':10080"'))
        self.start_node("b")
        wait_until(lambda: "site_id=b has port=10080, which browsers block" in self.get_log_path("b").read_text())

    def test_a_new_cluster_has_four_voters_and_status_advises_against_fewer(self) -> None:
        self.write_scenario(["a"], settings="")
        self.create_cluster()
        self.assertEqual([member["is_voter"] for member in self.get_leader_status()["members"]], [True] * 4)
        self.assertNotIn("hint:", self.run_command("status", expected_statuses=(0, 1)))

        self.run_on_leader("member", "remove", 4)
        self.stop_nodes("--node", "logic-4")
        self.delete_table("id = 4")
        wait_until(lambda: "hint: with voter_count=3" in self.run_command("status", expected_statuses=(0, 1)))
        wait_until(lambda: subprocess.run([PROGRAM, "status", "--config", self.config_path]).returncode == 0)

    def test_concurrent_first_starts_create_one_cluster(self) -> None:
        self.addCleanup(self.stop_nodes)
        processes = [self.start_process(name, "cluster", "up", self.cluster_directory, "--scenario", self.scenario_path,
                                        "--timeout", TIMEOUT_S) for name in "wxyz"]
        self.assertEqual([process.wait(4 * TIMEOUT_S) for process in processes], [0] * 4)
        self.assertEqual(sum("Started 3 of 3" in self.get_log_path(name).read_text() for name in "wxyz"), 1)


if __name__ == "__main__":
    unittest.main()
