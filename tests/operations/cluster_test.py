"""The procedures of docs/operations.md on a cluster of `cluster up`."""

import shutil
import socket
import unittest

from cluster_fixture import SITE_SPACING_DEGREES, ClusterFixture, request_api, wait_until


class ClusterTest(ClusterFixture):
    def list_member_ids(self) -> list[int]:
        return sorted(member["id"] for member in self.get_leader_status()["members"])

    def test_up_restarts_only_stopped_nodes_on_their_data(self) -> None:
        self.write_scenario(["a", "b"], "logic_voters = 3")
        self.create_cluster()
        secret = (self.cluster_directory / "keys/admin_secret").read_text()
        self.assertIn("Started 0 of 5 nodes\n", self.start_nodes())
        self.stop_nodes("--node", "edge-b")
        self.assertIn("unreachable", self.run_command("status", expected_statuses=(1,)))
        self.assertIn("Started 1 of 5 nodes: edge-b\n", self.start_nodes())

        term = self.get_leader_status()["consensus"]["term"]
        self.assertIn("Stopped 5 nodes", self.stop_nodes())
        self.assertEqual(self.get_statuses("logic") | self.get_statuses("edges"), {})
        self.assertIn("Stopped 0 nodes", self.stop_nodes())
        self.assertIn("Started 5 of 5 nodes", self.start_nodes())
        self.assertGreater(self.get_leader_status()["consensus"]["term"], term)
        self.assertEqual((self.cluster_directory / "keys/admin_secret").read_text(), secret)

    def test_a_copy_of_the_directory_uses_its_own_data(self) -> None:
        self.write_scenario(["a"], "logic_voters = 3")
        self.create_cluster()
        self.stop_nodes()
        original_directory = self.cluster_directory
        self.cluster_directory = shutil.copytree(original_directory, self.directory / "copy")
        shutil.rmtree(original_directory)
        self.assertIn("Started 4 of 4 nodes", self.start_nodes())
        self.assertFalse(original_directory.exists())

    def test_commands_say_when_they_had_no_effect(self) -> None:
        self.write_scenario(["a"], duration_s=2)
        self.create_cluster()
        self.assertIn("nothing changed", self.run_command("site", "remove", "typo"))
        self.assertIn("nothing changed", self.run_command("member", "remove", 9))
        self.append_table("logic", 7002, id=2, data_directory="data/logic-2")
        wait_until(lambda: "node 2 has not caught up" in self.run_command(
            "member", "add", 2, "--timeout", 1, expected_statuses=(1,)) and self.list_member_ids() == [1, 2])
        self.assertIn("node 2 is removed", self.run_command("member", "remove", 2))

        self.stop_nodes()
        output = self.run_command("loadgen", "--scenario", self.scenario_path, "--output", self.directory / "load",
                                  "--name", "test", "--picture", self.directory / "new/a.png", expected_statuses=(1,))
        self.assertIn("no player displayed a frame", output)
        self.assertTrue((self.directory / "new").is_dir())

    def test_determinism_keeps_its_reference(self) -> None:
        path = self.directory / "checksums.txt"
        self.run_program("determinism", "--duration", 1, "--output", path)
        reference = path.read_text()
        self.run_program("determinism", "--duration", 2, "--compare", path, "--output", path, expected_statuses=(2,))
        self.assertEqual(path.read_text(), reference)

    def test_up_does_not_bootstrap_after_data_loss(self) -> None:
        self.write_scenario(["a"], "logic_voters = 3")
        self.create_cluster()
        self.stop_nodes()
        shutil.rmtree(self.cluster_directory / "data")
        output = self.run_program("cluster", "up", self.cluster_directory, "--timeout", 2, expected_statuses=(1,))
        self.assertIn("logic-1 is not ready after 2 s", output)

    def test_up_and_down_name_the_cause_of_a_failure(self) -> None:
        self.run_program("cluster", "down", self.cluster_directory, expected_statuses=(2,))
        self.write_scenario(["a"])
        self.create_cluster()
        self.run_program("cluster", "down", self.cluster_directory, "--node", "edge-b", expected_statuses=(2,))
        self.append_table("edge", 7001, site_id="b", latitude=0, longitude=0, codec="missing")
        output = self.run_program("cluster", "up", self.cluster_directory, expected_statuses=(1,))
        self.assertRegex(output, "(?s)edge-b has exited.*missing")

    def test_clients_follow_a_site_that_is_added_and_removed(self) -> None:
        self.write_scenario(["a"], player_site_index=1)
        self.create_cluster()
        self.start_load()
        self.wait_for_players("a")
        self.append_table("edge", 7001, site_id="b", latitude=0, longitude=SITE_SPACING_DEGREES)
        self.assertIn("Started 1 of 3 nodes: edge-b\n", self.start_nodes())
        # The players started without b, so only their edge can have named it.
        self.wait_for_players("b")

        self.assertIn("b is empty", self.run_command("drain", "b"))
        self.wait_for_players("a")
        self.stop_nodes("--node", "edge-b")
        self.run_on_leader("site", "remove", "b")
        self.delete_table('site_id = "b"')
        self.assertIn("Started 0 of 2 nodes\n", self.start_nodes())
        self.assertEqual([site["id"] for site in self.get_statuses("logic")[1]["sites"]], ["a"])

    def test_a_lost_voter_is_replaced_and_a_learner_comes_and_goes(self) -> None:
        self.write_scenario(["a"], "logic_voters = 5")
        self.create_cluster()
        self.start_load()
        self.wait_for_players("a")
        self.stop_nodes("--node", "logic-1")
        shutil.rmtree(self.cluster_directory / "data/logic-1")
        self.run_on_leader("member", "remove", 1)
        self.delete_table("id = 1")
        self.append_table("logic", 7006, id=6, data_directory="data/logic-6")
        self.append_table("logic", 7007, id=7, data_directory="data/logic-7", voter=False)
        self.assertRegex(self.start_nodes(), "(?s)Started 2 of 7 nodes.*member add 6.*member add 7")
        for node_id in (6, 7):
            self.run_on_leader("member", "add", node_id)
        self.assertNotIn("member add", self.start_nodes())
        self.assertEqual(self.list_member_ids(), [2, 3, 4, 5, 6, 7])
        self.run_on_leader("member", "remove", 7)
        self.assertEqual(self.list_member_ids(), [2, 3, 4, 5, 6])

        # The remaining quorum needs node 6.
        for name in ("logic-7", "logic-4"):
            self.stop_nodes("--node", name)
        input_count = self.get_leader_status()["statistics"]["applied_input_count"]
        wait_until(lambda: self.get_leader_status()["statistics"]["applied_input_count"] > input_count + 10)

    def test_a_moved_learner_is_promoted(self) -> None:
        self.write_scenario(["a"], "logic_voters = 3")
        self.create_cluster()
        self.append_table("logic", 7004, id=4, data_directory="data/logic-4", voter=False)
        self.start_nodes()
        self.run_on_leader("member", "add", 4)
        self.stop_nodes("--node", "logic-4")
        self.delete_table("id = 4")
        self.append_table("logic", 7005, id=4, data_directory="data/logic-4")
        self.start_nodes()
        self.run_on_leader("member", "add", 4)
        self.assertRegex(self.run_command("member", "list"), r":7005\s+(voter|leader)")

        # The remaining quorum needs node 4.
        self.stop_nodes("--node", "logic-1")
        self.start_load()
        self.wait_for_players("a")

    def test_key_rotation_keeps_sessions_mobile(self) -> None:
        self.write_scenario(["a", "b"])
        self.create_cluster()
        old_key_id = self.run_command("keys", "list").split()[0]
        old_load = self.start_load()
        self.wait_for_players("a")
        self.run_command("keys", "rotate")
        refusal = self.run_command("keys", "retire", old_key_id, "--token-lifetime", 0, expected_statuses=(2,))
        self.assertIn("site a authenticated session", refusal)
        self.start_load()
        self.wait_for_players("a", 4)
        self.run_command("drain", "a")
        self.wait_for_players("b", 4)

        old_load.terminate()
        self.wait_for_players("b", 2)
        self.run_command("keys", "retire", old_key_id, "--force")
        self.run_command("drain", "a", "--cancel")
        self.run_command("drain", "b")
        self.wait_for_players("a", 2)

    def test_ipv6(self) -> None:
        try:
            socket.create_server(("::1", 0), family=socket.AF_INET6).close()
        except OSError:
            self.skipTest("the machine has no address ::1")
        self.write_scenario(["a", "b"], "logic_voters = 3")
        self.create_cluster("--address", "::1")
        self.start_load()
        self.wait_for_players("a")
        self.run_command("drain", "a")
        self.wait_for_players("b")
        _, url = self.start_dashboard("--demo-player", "--listen", "[::1]:0")
        wait_until(lambda: request_api(url, "api/player").get("site_id") == "b")


if __name__ == "__main__":
    unittest.main()
