"""Logic nodes that no longer take part: lost, removed and halted ones."""

import json
import unittest

from cluster_fixture import TIMEOUT_S, wait_until
from process_fixture import ProcessFixture


class FormerNodesTest(ProcessFixture):
    def test_an_edge_reports_no_node_that_was_lost_before_a_recovery(self) -> None:
        self.start_cluster()
        self.wait_for_service(self.start_players())
        self.kill_processes(1, 2, 3)
        self.write_config([1, 2])
        self.recover_cluster("--accept-data-loss")
        self.start_ready_nodes(1, 2)
        cluster_id = self.get_node_status(1)["consensus"]["cluster_id"]
        wait_until(lambda: self.get_node_status("a")["cluster_id"] == cluster_id)
        wait_until(lambda: "foreign_feed_nodes" not in self.list_load_independent_conditions("a"))

    def test_removed_nodes_that_still_run_get_no_timeline_events(self) -> None:
        self.site_ids = ["a"]
        self.write_scenario(self.site_ids)
        self.start_cluster()
        for node_id in (1, 2):
            self.run_command("member", "remove", node_id)
        self.wait_for_service(self.start_players())
        self.kill_processes(1, 2)

        def find_join() -> str | None:
            records = [json.loads(line) for line in self.get_log_path("a").read_text().split("\n")[:-1]]
            return next((record["session_id"] for record in records if record.get("kind") == "join"), None)

        session_id = wait_until(find_join)
        wait_until(lambda: '"join"' in self.run_command("timeline", "--session", session_id, "--json",
                                                        expected_statuses=(0, 1)))

    def test_a_run_fails_if_a_restarted_voter_has_halted(self) -> None:
        fault = '[[faults]]\nat_s = 3\naction = "kill"\ntarget = "logic:2"\nduration_s = 0.2'
        self.write_scenario(["a"], f"logic_voters = 4\n{fault}", duration_s=10)
        (self.directory / "markers").mkdir()
        process = self.start_process("run", "run", self.scenario_path, "--output", self.directory / "output",
                                     TEST_MARKER_DIRECTORY=str(self.directory / "markers"))
        self.assertEqual(process.wait(2 * TIMEOUT_S), 1)
        self.assertIn("logic-2 has halted", self.get_log_path("run").read_text())


if __name__ == "__main__":
    unittest.main()
