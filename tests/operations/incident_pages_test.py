"""What an operator sees of failures, and of sites with several servers."""

import itertools
import json
import re
import signal
import time
import unittest

from cluster_fixture import TIMEOUT_S, request_api, wait_until
from page_fixture import PageFixture
from process_fixture import ProcessFixture


class IncidentPagesTest(PageFixture):
    def start_watched_cluster(self) -> None:
        self.create_cluster()
        self.start_load()
        self.open_page(self.start_dashboard()[1])
        self.wait_for_text(".tile", "Sessions2")

    def test_dashboard_shows_a_lost_majority_and_a_restore(self) -> None:
        self.write_scenario(["a", "b"], "logic_voters = 3")
        self.start_watched_cluster()
        self.run_on_leader("backup", self.directory / "world.backup")
        self.stop_nodes("--node", "logic-2")
        self.stop_nodes("--node", "logic-3")
        remedy = "only 1 of 3 voters answer. Start logic node 2, 3"
        self.wait_for_text("#error", remedy)
        self.assertIn(remedy, self.run_command("status", expected_statuses=(1,)))
        wait_until(lambda: re.search(r"all players[\d.]+ (s|min): up to 2 players",
                                     "".join(self.get_texts(".tile.failure"))))
        self.assertEqual(len(self.get_texts(".site.failure")), 2)

        self.start_nodes()
        wait_until(lambda: self.get_texts("#error") == [""])
        wait_until(lambda: re.search(r"Missed refreshes.*\(.*feed", "".join(self.get_texts(".tile:not(.success)"))))
        self.run_command("restore", self.directory / "world.backup")
        self.wait_for_text("#conditions", "rolled back all play")
        self.check_page()

    def test_commands_and_dashboard_treat_equal_coordinates_as_one_site(self) -> None:
        self.write_scenario(["a", "b"])
        with open(self.directory / "sites.csv", "a") as file:
            file.write("a2,0,0,20,1\na3,0,0,20,1\n")
        self.start_watched_cluster()
        self.assertCountEqual(self.get_texts("#map .site text"), ["a +2", "b"])
        self.click_element('.site[data-id="a"] text')
        self.assertCountEqual(self.get_texts("#sites td:first-child"), ["a", "a2", "a3"])
        site_status = json.loads(self.run_command("status", "--site", "a2", "--json", expected_statuses=(0, 1)))
        self.assertEqual([edge["id"] for edge in site_status["edges"]], ["a", "a2", "a3"])

        self.assertIn("(3 servers) is empty", self.run_command("drain", "a2", "--all-servers"))
        self.wait_for_players("b")
        self.run_command("drain", "a", "--all-servers", "--cancel")
        self.assertFalse(any(edge["statistics"]["is_draining"] for edge in self.get_statuses("edges").values()))
        self.stop_nodes("--node", "edge-a3")
        self.assertIn("1 of 3 edges failed", self.run_command("drain", "a", "--all-servers", expected_statuses=(1,)))
        self.assertRegex(self.run_command("status", "--by-site", expected_statuses=(1,)),
                         r"\na +0 +0 .* 2 draining, 1 unreachable\nb ")

        self.assertIn("paused on 3 edges", self.run_command("migrations", "pause"))
        wait_until(lambda: sorted(self.type_filter("paused")) == ["a", "a2", "b"])

    def test_report_names_a_link_outage_beside_a_drain(self) -> None:
        self.write_scenario(["a", "b"], duration_s=6, settings="""logic_voters = 1
            link_events = [{start_s = 2, end_s = 3.5, players = ["p"], loss_percent = 100}]
            faults = [{at_s = 1.5, action = "drain", target = "edge:a"}]""")
        output_directory = self.directory / "output"
        output = self.run_program("run", self.scenario_path, "--output", output_directory, expected_statuses=(0, 1))
        self.open_page((output_directory / "report.html").as_uri())
        self.assertIn("link outage", self.get_texts("#faults td"))
        self.assertEqual(self.get_texts("#gap-timeline .band.secondary"), ["link outage 1 players at all servers"])
        [gap_ms] = re.findall(r"between frames([\d,]+) ms.*link outage", self.get_texts("#tiles")[0])
        self.assertGreater(int(gap_ms.replace(",", "")), 1000)
        self.assertRegex(output, f"\nLongest gap +{gap_ms.replace(',', '')} ms")
        tiles = dict(zip(self.get_texts(".tile > :first-child"), self.get_texts(".tile strong")))
        self.assertRegex(output, f"\nRecoveries +{tiles['Recoveries']} ")
        self.assertIn(f" {tiles['Missed refreshes in all'].replace(',', '')} missed refreshes in all", output)
        self.assertNotIn("guards", *self.get_texts("#verdict"))
        self.assertEqual(len(self.get_texts("#freeze-figures tbody tr")), 3)
        self.click_element("#frame-timeline svg")
        self.assertRegex(self.get_texts("#frame-timeline .legend")[0], r"^\d sdisplayed: \d+")
        self.check_page()


class FailingEdgePagesTest(PageFixture, ProcessFixture):
    def test_dashboard_is_not_green_for_players_without_an_edge(self) -> None:
        self.start_cluster([1])
        # With another codec, b is healthy and admits none of these players. A draining edge would.
        self.kill_processes("b")
        self.config_path.write_text(f'{self.config_path.read_text()}codec = "lz4"\n')
        self.start_node("b")
        self.wait_until_ready("b")
        self.open_page(self.start_dashboard()[1])
        self.wait_for_service(self.start_players())
        self.wait_for_players("a")
        self.kill_processes("a")
        self.wait_for_text(".tile.failure strong", "up to 2")
        self.wait_for_text("#error", "2 open sessions")
        self.assertEqual(self.get_texts(".tile.success:nth-child(-n+4)"), [])
        self.run_command("site", "remove", "a")
        self.delete_table('site_id = "a"')
        wait_until(lambda: self.get_texts("#sites td:first-child") == ["b"])
        self.wait_for_text("#error.failure", "2 open sessions")
        self.wait_for_text(".tile.failure strong", "up to 2")
        self.kill_processes("b")
        self.wait_for_text("#error", "no edge is connected")
        self.assertIn("no edge is connected", self.run_command("status", expected_statuses=(1,)))
        self.kill_processes(1)
        self.wait_for_text(".tile strong", "unknown")
        self.assertEqual(self.get_texts(".tile.success"), [])
        self.assertNotEqual(self.evaluate_on_element(".series.text", "getComputedStyle(element).stroke"), "none")

    def test_dashboard_and_status_tell_drains_from_crashes(self) -> None:
        self.start_cluster([1])
        _, url = self.start_dashboard()
        self.open_page(url)
        self.wait_for_service(self.start_players())
        self.wait_for_players("a")
        self.processes["a"].terminate()
        self.processes["a"].wait(TIMEOUT_S)
        self.wait_for_text("#error.warning", "Drained and exited: a.")
        self.wait_for_text("#sites td", "has drained and exited")
        self.assertIn("has drained and exited", self.run_command("status", expected_statuses=(1,)))
        tile = wait_until(lambda: re.search(r"now0.*up to (\d+) players", self.get_texts(".tile")[0]))
        history = request_api(url, "api/cluster")["history"]
        missing_counts = [sample["frozen_session_count"] + sample["lost_session_count"] for sample in history]
        self.assertLessEqual(int(tile[1]), max(missing_counts))
        # Players do freeze while the host stalls an edge's feed, and a long stall ends their instances.
        for sample in itertools.takewhile(lambda sample: sample["frozen_session_count"] == 0, history):
            self.assertEqual(sample["lost_session_count"], 0, sample)

        self.start_command("drain", "b")
        self.wait_for_text("#error.failure", "Nobody can join")
        self.kill_processes("b", 1)
        for table in ("#sites", "#logic"):
            self.wait_for_text(f"{table} td", "Start the node if it has stopped")

    def test_dashboard_and_status_show_refused_joins(self) -> None:
        self.site_ids = ["a"]
        self.start_cluster([1])
        self.kill_processes("a")
        self.config_path.write_text(f"{self.config_path.read_text()}max_sessions = 1\n")
        self.start_node("a")
        self.wait_until_ready("a")
        self.open_page(self.start_dashboard()[1])
        players = self.start_players()
        self.wait_for_text("#error.failure", "Joins are refused: at least 1 players")
        self.wait_for_condition("a", "joins_refused")
        # Both players are refused for a while if a stall of the host cancels the first join.
        wait_until(lambda: "twinrender_edge_refused_players 1\n" in self.get_metrics("a"))
        self.kill_processes(players)
        self.wait_for_text(".tile.warning", "joins refused to at least")

    def test_dashboard_shows_recoveries_and_a_slow_server(self) -> None:
        self.start_cluster([1])
        self.open_page(self.start_dashboard()[1])
        self.wait_for_service(self.start_players())
        self.wait_for_players("a")
        self.kill_processes("a")
        self.wait_for_text(".tile:not(.success)", "source_silent")
        self.wait_for_text("#incidents", "source_silent")
        self.wait_for_text("#error.warning", "No answer or no feed: a.")
        wait_until(lambda: self.get_texts(".tile strong")[0] == "0")
        wait_until(lambda: "a" not in self.get_node_status(1)["leased_site_ids"])
        wait_until(lambda: self.get_node_status(1)["orphaned_session_count"] == 0)
        wait_until(lambda: re.match(r"Lists ([1-9]\d*) of \1 completed", self.get_texts("#incident-sample")[0]))

        def pause_and_read_badges() -> list[str]:
            self.processes["b"].send_signal(signal.SIGSTOP)
            time.sleep(0.1)
            self.processes["b"].send_signal(signal.SIGCONT)
            return self.get_texts("#sites .badge")

        wait_until(lambda: "slow" in pause_and_read_badges())


if __name__ == "__main__":
    unittest.main()
