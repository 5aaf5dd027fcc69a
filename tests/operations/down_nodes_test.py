"""Commands about all nodes while some are down, and the edges that have missed them."""

import json
import shutil
import signal
import subprocess
import unittest

from cluster_fixture import PROGRAM, wait_until
from process_fixture import ProcessFixture


class DownNodesTest(ProcessFixture):
    def get_issuing_key_id(self) -> int:
        return int(self.run_command("keys", "list").split()[0])

    def test_fleet_commands_skip_the_nodes_that_are_down(self) -> None:
        self.start_cluster([1, 2, 3, 4])
        old_key_id = self.get_issuing_key_id()
        self.kill_processes(4, "b")
        for command in ("keys rotate", "keys reload", "keys renew", "migrations pause", "migrations resume",
                        f"keys retire {old_key_id} --token-lifetime 0"):
            self.assertIn(f"skipped a node that is down: {self.host}:13101", self.run_command(*command.split()))
        self.assertNotEqual(self.get_issuing_key_id(), old_key_id)
        self.start_node("b")
        for site_id in self.site_ids:
            self.assertEqual(self.get_node_status(site_id)["token_key_ids"], [self.get_issuing_key_id()])

    def test_a_forced_retirement_fails_while_an_edge_is_down(self) -> None:
        self.start_cluster([1])
        old_key_id = self.get_issuing_key_id()
        self.kill_processes("b")
        self.run_command("keys", "rotate")
        self.assertIn("may still accept it",
                      self.run_command("keys", "retire", old_key_id, "--force", expected_statuses=(1,)))
        self.assertNotIn(old_key_id, self.get_node_status("a")["token_key_ids"])

    def test_a_rotation_fails_for_an_edge_that_serves_but_does_not_answer(self) -> None:
        self.start_cluster([1])
        old_key_id = self.get_issuing_key_id()
        self.config_path.write_text(self.config_path.read_text().replace(":13101", ":15101"))
        self.assertIn("issues no tokens yet", self.run_command("keys", "rotate", expected_statuses=(1,)))
        self.assertEqual(self.get_issuing_key_id(), old_key_id)

    def test_a_paused_edge_loads_the_key_that_it_has_missed(self) -> None:
        self.start_cluster([1])
        self.processes["b"].send_signal(signal.SIGSTOP)
        self.run_command("keys", "rotate")
        self.processes["b"].send_signal(signal.SIGCONT)
        wait_until(lambda: self.get_issuing_key_id() in self.get_node_status("b")["token_key_ids"])

    def test_status_fails_for_an_edge_that_returns_with_its_old_keys(self) -> None:
        self.start_cluster([1])
        self.kill_processes("b")
        edge_directory = shutil.copytree(self.cluster_directory, self.directory / "edge",
                                         ignore=shutil.ignore_patterns("data"))
        self.run_command("keys", "rotate")
        self.start_process("b", "edge", "--site", "b", "--config", edge_directory / "cluster.toml")
        self.wait_until_ready("b")
        self.assertRegex(self.run_command("status", expected_statuses=(1,)), "edge:b +not ready +missing_token_key")
        shutil.copy(self.cluster_directory / "keys/token_keys.toml", edge_directory / "keys")
        self.run_command("keys", "reload")
        self.assertEqual(self.list_load_independent_conditions("b"), [])

    def test_client_settings_list_the_sites_near_a_position_and_a_sample_of_the_others(self) -> None:
        self.write_config([1])
        with open(self.config_path, "a") as file:
            for index in range(80):
                file.write(f'\n[[edge]]\nsite_id = "far-{index}"\nlatitude = {index}\nlongitude = 100\n'
                           f'address = "{self.host}:{12200 + index}"\nadmin_address = "{self.host}:{12300 + index}"\n')
        sites = json.loads(self.run_command("client-settings", "--latitude=-1", "--longitude=100"))["sites"]
        self.assertEqual([site["id"] for site in sites[:8]], [f"far-{index}" for index in range(8)])
        self.assertIn(len(sites), range(20, 33))
        self.assertIn("--latitude=91", self.run_command("client-settings", "--latitude=91", "--longitude=0",
                                                        expected_statuses=(2,)))

    def test_client_settings_omit_an_edge_whose_name_does_not_resolve(self) -> None:
        self.write_config([1])
        # The resolver refuses an empty label without a query.
        self.config_path.write_text(self.config_path.read_text().replace(f"{self.host}:12101", "b..test:12101"))
        result = subprocess.run([PROGRAM, "client-settings", "--config", self.config_path], capture_output=True,
                                text=True, check=True)
        self.assertEqual([site["id"] for site in json.loads(result.stdout)["sites"]], ["a"])
        self.assertIn('omitted site "b"', result.stderr)
        self.config_path.write_text(self.config_path.read_text().replace(f"{self.host}:12100", "a..test:12100"))
        self.assertIn("no edge resolves", self.run_command("client-settings", expected_statuses=(1,)))


if __name__ == "__main__":
    unittest.main()
