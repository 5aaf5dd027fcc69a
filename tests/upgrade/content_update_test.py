"""Edges change to a build with a second look, which the operator activates and rolls back during play."""

import unittest

from cluster_fixture import PROGRAM, TIMEOUT_S, wait_until
from release_fixture import LOGIC_IDS, NEXT_PROGRAM, ReleaseFixture


class ContentUpdateTest(ReleaseFixture):
    def activate_content(self, version: object, expected_status: int = 0) -> str:
        return self.run_command("content", "activate", version, "--timeout", TIMEOUT_S,
                                expected_statuses=(expected_status,))

    def wait_for_version(self, version: int) -> None:
        wait_until(lambda: all(self.get_statistic(site_id, "content_version") == version for site_id in self.site_ids))

    def test_play_continues_through_an_activation_and_its_rollback(self) -> None:
        self.start_cluster(LOGIC_IDS)
        players = self.start_recorded_players()
        self.restart_nodes(NEXT_PROGRAM, *self.site_ids)
        self.wait_for_version(1)
        self.activate_content(2)
        self.wait_for_version(2)
        self.assertIn("content_version=2\n", self.run_command("status", expected_statuses=(0, 1)))
        self.restart_nodes(NEXT_PROGRAM, *self.site_ids)
        self.wait_for_service("load")
        self.assertIn("content_version=1 is active", self.activate_content(1))
        self.wait_for_version(1)
        self.restart_nodes(PROGRAM, *self.site_ids)
        self.wait_for_service("load")
        self.expect_clean_history(players)
        self.assertNotIn("similarity_below_threshold",
                         "".join(path.read_text() for path in self.directory.glob("load/history/handovers*.csv")))

    def test_edge_without_the_active_version_says_why(self) -> None:
        self.start_cluster(LOGIC_IDS)
        self.assertIn("nothing changed", self.activate_content(1))
        self.assertIn("no live edge has content_version=2", self.activate_content(2, 1))
        for version in (0, -1, 1.5, 2**32, "new"):
            self.activate_content(version, 2)
        self.restart_nodes(NEXT_PROGRAM, *self.site_ids)
        self.activate_content(2)

        # The version outlasts a restart of the whole logic tier.
        self.kill_processes(*LOGIC_IDS)
        self.start_ready_nodes(*LOGIC_IDS)
        self.restart_node(PROGRAM, "a")
        self.assertIn("content_version=2 is active, and this build has 1 to 1",
                      self.wait_for_condition("a", "missing_content"))
        self.assertFalse(self.is_ready("a"))
        self.activate_content(1)
        self.wait_until_ready("a")


if __name__ == "__main__":
    unittest.main()
