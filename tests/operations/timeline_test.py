"""A player's timeline, through the command and in the dashboard."""

import csv
import json
import os
import signal
import time
import unittest
from datetime import datetime
from typing import Any

from cluster_fixture import HOSTILE_SITE_IDS, request_api, wait_until
from page_fixture import PageFixture
from process_fixture import ProcessFixture

PLAYER_COUNT = 28
COMPLAINT_DELAY_S = 60


class MembershipTest(ProcessFixture):
    def test_timeline_names_the_members_that_it_has_not_asked(self) -> None:
        self.site_ids = []
        self.start_cluster([1, 77])
        self.assertNotRegex(self.run_command("timeline", "--session", 1, "--json"), "only logic node")
        self.write_config([1])
        notes = json.loads(self.run_command("timeline", "--session", 1, "--json"))["notes"]
        self.assertRegex(" ".join(notes), r"only logic node 77 has are missing")


class BackendTimelineTest(PageFixture, ProcessFixture):
    def list_joins(self, site_id: str) -> list[Any]:
        """Returns the edge's log records of completed joins."""
        records = [json.loads(line) for line in self.get_log_path(site_id).read_text().split("\n")[:-1]]
        return [record for record in records if record.get("kind") == "join" and record["outcome"] == "completed"]

    def list_events(self, option: str, player_id: int, kind: str) -> list[Any]:
        events = json.loads(self.run_command("timeline", option, player_id, "--json"))["events"]
        return [event for event in events if event["kind"] == kind]

    def look_up(self, kind: str, player_id: object) -> None:
        self.evaluate_on_element("#timeline-kind", f"element.value = '{kind}_id'")
        field = self.browser.find_element("id", "timeline-id")
        field.clear()
        field.send_keys(f"{player_id}\n")

    def test_backend_finds_each_freeze_a_minute_after_an_edge_with_28_players_died(self) -> None:
        source_id = self.site_ids[0] = "<b>=1+1"
        self.write_scenario(self.site_ids)
        with open(self.directory / "waypoints.csv", "a", newline="") as file:
            csv.writer(file).writerows([index, time_s, 0, 0]
                                       for index in range(PLAYER_COUNT - 2) for time_s in (0, 900))
        # Every player joins the source, since the other edge starts later.
        self.start_cluster()
        self.kill_processes("b")
        players = self.start_players()
        wait_until(lambda: len(self.list_joins(source_id)) == PLAYER_COUNT)
        joins = self.list_joins(source_id)
        self.start_ready_nodes("b")
        self.wait_for_service(players)
        self.wait_for_players(source_id, PLAYER_COUNT)
        self.kill_processes(source_id)
        kill_unix_s = time.time()
        self.wait_for_players("b", PLAYER_COUNT)
        for join in joins:
            wait_until(lambda: any(event["outcome"] == "completed"
                                   for event in self.list_events("--session", join["session_id"], "recovery")))
        # Neither the players, nor the edge that got their reports, nor one of the logic nodes is left.
        self.kill_processes(players, "b", 2)
        time.sleep(max(0.0, kill_unix_s + COMPLAINT_DELAY_S - time.time()))

        self.open_page(self.start_dashboard()[1])
        self.wait_for_text(".tile", "Sessions")
        for index, join in enumerate(joins):
            kind = ["session", "account"][index % 2]
            self.look_up(kind, join[f"{kind}_id"])
            self.wait_for_text("#timeline-status", f"{kind.capitalize()} {join[f'{kind}_id']} at")
            self.assertRegex("\n".join(self.get_texts("#timeline tr")),
                             rf"freeze<b>=1\+1[\d,]+ msedge_failed: .*{join['session_id']}")
            freeze = [event for event in self.list_events(f"--{kind}", join[f"{kind}_id"], "freeze")
                      if event["frozen_site_id"] == source_id][-1]
            self.assertEqual(freeze["cause"], "edge_failed")
            self.assertAlmostEqual(freeze["unix_s"], kill_unix_s, delta=5)
        self.wait_for_text("#timeline-notes", "only logic node 2")
        self.assertEqual(self.get_texts("main b"), [])
        if path := os.environ.get("TWINRENDER_SCREENSHOT_PATH"):
            self.browser.save_screenshot(path)
        self.check_page()

    def test_backend_timeline_has_freezes_outside_handovers(self) -> None:
        self.site_ids = ["a"]
        start_unix_s = time.time()
        self.start_cluster([1])
        self.start_players()
        session_id = wait_until(lambda: self.list_joins("a"))[0]["session_id"]
        self.processes["a"].send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        self.processes["a"].send_signal(signal.SIGCONT)
        wait_until(lambda: any(event["freeze"] > 0.1 for event in self.list_events("--session", session_id, "freeze")))
        table = self.run_command("timeline", "--session", session_id)
        self.assertRegex(table, r"(?s)join +a .* freeze +a +\d+ ms +\w+: .*logic node 1 started then")
        join_time = datetime.fromisoformat("{} {}Z".format(*table.splitlines()[1].split()))
        self.assertTrue(start_unix_s < join_time.timestamp() < time.time(), table)
        wait_until(lambda: '"event":"freeze"' in self.get_log_path("a").read_text())

        _, url = self.start_dashboard()
        self.open_page(url)
        self.wait_for_text("#freezes", str(session_id))
        self.browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "Asia/Tokyo"})
        self.evaluate_on_element(f"#freezes [data-session-id='{session_id}']", "element.focus()")
        self.wait_for_text("#freezes.paused", str(session_id))
        self.browser.switch_to.active_element.send_keys("\n")
        self.wait_for_text("#timeline", "completed: first_instance")
        self.assertIn(f"{join_time:%H:%M:%S}", self.get_texts("#timeline td:first-child")[-1])
        self.processes[1].send_signal(signal.SIGSTOP)
        self.look_up("session", 1)
        self.assertEqual(self.get_texts("#timeline td"), [])
        self.assertNotIn(f"Session {session_id} at", self.get_texts("#timeline-status")[0])
        self.processes[1].send_signal(signal.SIGCONT)
        self.look_up("session", 1)
        self.wait_for_text("#timeline-status", "Session 1 is unknown")
        self.evaluate_on_element("#timeline-id", "(element.value = '1'.repeat(9000), element.form.requestSubmit())")
        self.wait_for_text("#timeline-status", "session_id must be at most 20 digits")
        self.assertEqual(request_api(url, "api/timeline?session_id=1")["events"], [])
        self.check_page()
        self.look_up("session", HOSTILE_SITE_IDS[0])
        self.wait_for_text("#timeline-status", "session_id must be")
        for arguments in ("--session x", "--account 0", "", "--session 1 --account 1"):
            self.run_command("timeline", *arguments.split(), expected_statuses=(2,))
        self.kill_processes(1)
        self.assertIn("no logic node", self.run_command("timeline", "--session", 1, expected_statuses=(1,)))

    def test_timeline_outlasts_a_crash_of_the_logic_nodes(self) -> None:
        self.site_ids = ["a"]
        self.start_cluster([1])
        self.start_players()
        session_id = wait_until(lambda: self.list_joins("a"))[0]["session_id"]
        wait_until(lambda: self.list_events("--session", session_id, "join"))
        self.kill_processes("load-1")
        # The node appends to its file once per second, and a freeze can be stored before the join.
        event_count = len(json.loads(self.run_command("timeline", "--session", session_id, "--json"))["events"])
        wait_until(lambda: event_count <= sum(path.read_bytes().count(int(session_id).to_bytes(8, "little"))
                                              for path in self.get_data_directory(1).glob("timeline/*")))
        self.kill_processes(1, *self.site_ids)
        self.start_ready_nodes(1)
        wait_until(lambda: self.list_events("--session", session_id, "join"))


if __name__ == "__main__":
    unittest.main()
