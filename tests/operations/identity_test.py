"""Data, peers and edges that belong elsewhere harm nobody."""

import shutil
import signal
import subprocess
import unittest

from cluster_fixture import TIMEOUT_S, wait_until
from process_fixture import ProcessFixture


class IdentityTest(ProcessFixture):
    def get_site_addresses(self) -> dict[str, str]:
        return {site["id"]: site["address"] for site in self.get_leader_status()["sites"]}

    def start_duplicate(self) -> subprocess.Popen[bytes]:
        """Starts another edge for site a, at port 12199."""
        path = self.cluster_directory / "duplicate.toml"
        path.write_text(self.config_path.read_text().replace(":12100", ":12199").replace(":13100", ":13199"))
        return self.start_process("duplicate", "edge", "--site", "a", "--config", path)

    def test_a_voter_refuses_the_data_of_another_cluster(self) -> None:
        self.start_cluster()
        for _ in range(3):  # Each restart raises the term.
            self.kill_processes(1, 2, 3)
            for node_id in (1, 2, 3):
                self.start_node(node_id)
            self.wait_until_ready(1, 2, 3)
        foreign_status = self.get_leader_status()
        self.kill_processes(1, 2, 3, "a", "b")
        foreign_directory = (self.cluster_directory / "data").rename(self.directory / "foreign")

        self.start_cluster()
        players = self.start_players()
        self.wait_for_service(players)
        self.kill_processes(3)
        shutil.rmtree(self.get_data_directory(3))
        shutil.copytree(foreign_directory / "3", self.get_data_directory(3))
        self.assertEqual(self.start_node(3).wait(TIMEOUT_S), 2)
        self.wait_for_service(players)
        for status in (foreign_status, self.get_leader_status()):
            self.assertIn(f"{status['consensus']['cluster_id']:016x}", self.get_log_path(3).read_text())

        shutil.rmtree(self.get_data_directory(3))
        self.start_node(3)
        self.wait_until_ready(1, 2, 3)
        self.assertEqual(self.get_statistic(3, "session_count"), 2)

    def test_an_edge_with_another_cluster_name_is_refused_on_both_sides(self) -> None:
        self.start_cluster([1])
        self.kill_processes("b")
        self.run_on_leader("site", "remove", "b")
        self.config_path.write_text('cluster_name = "staging"\n' + self.config_path.read_text())
        self.start_node("b")
        for path in (self.get_log_path(1), self.get_log_path("b")):
            wait_until(lambda: r'cluster_name=\"staging\"' in path.read_text())
            self.assertIn(r'cluster_name=\"\"', path.read_text())
        self.write_config([1])
        self.assertEqual(list(self.get_site_addresses()), ["a"])

    def test_a_duplicate_of_a_live_site_exits(self) -> None:
        self.start_cluster([1])
        players = self.start_players()
        self.wait_for_service(players)
        addresses = self.get_site_addresses()
        self.assertEqual(self.start_duplicate().wait(TIMEOUT_S), 2)
        for port in (12100, 12199):
            self.assertIn(f"{self.host}:{port}", self.get_log_path("duplicate").read_text().split('"exited"')[1])
        self.assertEqual(self.get_site_addresses(), addresses)
        self.wait_for_service(players)

    def test_an_edge_that_lost_its_site_says_why_and_takes_it_back(self) -> None:
        self.start_cluster([1])
        self.processes["a"].send_signal(signal.SIGSTOP)
        self.start_duplicate()
        wait_until(lambda: self.get_site_addresses()["a"].endswith(":12199"))
        self.processes["a"].send_signal(signal.SIGCONT)
        self.assertRegex(self.wait_for_condition("a", "site_lost"), ":12199.*:12100")
        self.assertRegex(self.run_command("status", expected_statuses=(1,)), r"\na +not ready")
        self.kill_processes("duplicate")
        self.wait_until_ready("a")
        self.assertEqual(self.get_site_addresses()["a"], f"{self.host}:12100")


if __name__ == "__main__":
    unittest.main()
