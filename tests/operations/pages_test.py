"""The dashboard and report.html, in headless Chromium."""

import csv
import json
import shutil
import unittest
import urllib.error

from cluster_fixture import HOSTILE_SITE_IDS, TIMEOUT_S, request_api, wait_until
from page_fixture import PageFixture


class PagesTest(PageFixture):
    def test_dashboard_shows_a_handover_and_acknowledges_a_tap(self) -> None:
        self.write_scenario(HOSTILE_SITE_IDS)
        self.create_cluster()
        dashboard, url = self.start_dashboard("--demo-player")
        self.open_page(url)
        self.wait_for_text("#displayed-caption", "tick")
        self.browser.find_element("id", "tap").click()
        self.wait_for_text("#tap-status", "Tap 1 acknowledged at tick")
        self.wait_for_text("#scores", "Window SSIM")
        self.assertEqual(self.browser.execute_script("return [...document.images].map((image) => image.naturalWidth)"),
                         [128] * 3)
        wait_until(lambda: set(self.get_texts("#attempts td")) & set(HOSTILE_SITE_IDS))
        wait_until(lambda: any(bucket["count"] for bucket in request_api(url, "api/cluster")["freeze_buckets"]))
        self.assertCountEqual(self.get_texts("#sites td:first-child"), HOSTILE_SITE_IDS)
        self.assertIn("</script>", self.get_texts("#map text"))

        self.stop_nodes()
        wait_until(lambda: self.get_texts("#sites .badge, #logic .badge") == ["unreachable"] * 4)
        self.wait_for_text("#tiles", "no leader")
        self.evaluate_on_element("#scores", "getSelection().selectAllChildren(element)")
        self.wait_for_text("#scores.paused", "Window SSIM")
        self.browser.execute_script("getSelection().removeAllRanges()")
        self.wait_for_text("#scores:not(.paused)", "Window SSIM")
        self.check_page()
        dashboard.terminate()
        self.assertEqual(dashboard.wait(TIMEOUT_S), 0)
        self.wait_for_text("#error", "unreachable")

    def test_dashboard_shows_conditions(self) -> None:
        self.write_scenario(["a"], "logic_voters = 3")
        self.create_cluster()
        self.stop_nodes()
        shutil.rmtree(self.cluster_directory / "data")
        self.run_program("cluster", "up", self.cluster_directory, "--timeout", 1, expected_statuses=(1,))
        self.open_page(self.start_dashboard()[1])
        self.wait_for_text("#conditions", "knows no membership")
        self.check_page()

    def test_dashboard_follows_the_configuration_up_to_300_sites(self) -> None:
        self.write_scenario(["running"])
        self.create_cluster()
        self.open_page(self.start_dashboard()[1])
        for index in range(299):
            self.append_table("edge", 7000 + index, site_id=f"stopped-{index}", latitude=(1 + index // 20) / 500,
                              longitude=index % 20 / 500)
        self.wait_for_text("#tiles", "299 unreachable")
        self.assertEqual(len(self.get_texts("#map .site")), 300)
        self.browser.find_element("id", "site-filter").send_keys("stopped-123")
        self.assertEqual(self.get_texts("#sites td")[:2], ["stopped-123", "unreachable"])
        self.assertIn("stopped-123", self.get_texts("#map text"))

        self.config_path.write_text("unfinished = ")
        self.wait_for_text("#error", "cluster.toml:1")
        self.assertEqual(len(self.get_texts("#map .site")), 300)
        self.check_page()

    def test_dashboard_requires_its_token_and_valid_input(self) -> None:
        self.write_scenario(["a"])
        self.create_cluster()
        url = self.start_dashboard("--demo-player")[1]
        self.assertRegex(url, r"^http://127\.0\.0\.1:\d+/#[0-9a-f]{32}$")
        base_url = url.split("#")[0]
        requests: list[tuple[str, str, bytes | None, int]] = [
            (f"{base_url}#{token}", path, body, 401) for token in ("", "0" * 32)
            for path, body in [("api/cluster", None), ("api/player", None), ("api/tap", b'{"x": 0.5}')]]
        requests += [(url, "api/tap", body, 400) for body in (b'{"x": 2}', b'{"x": "0"}', b"{")]
        for request_url, path, body, expected_status in requests:
            with self.assertRaises(urllib.error.HTTPError) as failure:
                request_api(request_url, path, body)
            self.assertEqual(failure.exception.code, expected_status, (path, body))
        self.assertEqual(self.get_statuses("logic")[1]["statistics"]["session_count"], 0)

    def test_site_ids_stay_text_in_the_status_table_and_logs(self) -> None:
        site_ids = [*HOSTILE_SITE_IDS, "two\nlines\x1b[2J"]
        self.write_scenario(site_ids)
        self.create_cluster()
        table = self.run_command("status", expected_statuses=(0, 1)).split("\nhint:")[0]
        self.assertEqual([row.split()[0] for row in table.splitlines()[-4:]],
                         [*HOSTILE_SITE_IDS, r'"two\nlines\x1b[2J"'])
        self.stop_nodes()
        logged_ids = {json.loads(line)["site_id"] for path in self.cluster_directory.glob("logs/edge-*.log")
                      for line in path.read_text().splitlines()}
        self.assertEqual(logged_ids, set(site_ids))

    def test_report_shows_the_verdict_plots_and_faults(self) -> None:
        fault = '[[faults]]\nat_s = 2\naction = "pause"\ntarget = "edge:</script>"\nduration_s = 1'
        self.write_scenario(HOSTILE_SITE_IDS, f"logic_voters = 1\n{fault}", duration_s=4)
        output_directory = self.directory / "output"
        # A slow machine may violate a timing promise.
        self.run_program("run", self.scenario_path, "--output", output_directory, "--history", expected_statuses=(0, 1))
        report = json.loads((output_directory / "report.json").read_text())
        self.open_page((output_directory / "report.html").as_uri())
        self.assertIn("All promises held" if report["have_promises_held"] else "Violated", *self.get_texts("#verdict"))
        self.assertEqual(self.get_texts("#scenario-name"), HOSTILE_SITE_IDS[:1])
        self.assertEqual(self.get_texts("#guards td:first-child"), list(report["guards"]))
        self.assertCountEqual(self.get_texts("#sites td:first-child"), HOSTILE_SITE_IDS)
        self.assertEqual(self.get_texts("#frame-timeline .band.failure"), ["pause edge:</script>"])
        self.assertEqual(len(self.get_texts("#map .site")), 3)
        self.assertTrue(self.get_texts("#site-load .bar"))
        self.check_page()

        load_table = (output_directory / "history/site_load.csv").read_text()
        self.assertEqual({row["site_id"] for row in csv.DictReader(load_table.splitlines())}, set(HOSTILE_SITE_IDS))
        self.assertIn('"=1+1"', load_table)

    def test_report_lists_violations(self) -> None:
        self.write_scenario(HOSTILE_SITE_IDS[:1], duration_s=2)
        host_directory = self.directory / "host"
        self.run_program("run", self.scenario_path, "--output", host_directory, expected_statuses=(0, 1))
        result_path = next(host_directory.glob("hosts/result-*.json"))
        result_path.write_text(json.dumps(json.loads(result_path.read_text()) | {"failures": HOSTILE_SITE_IDS}))
        self.run_program("report", self.scenario_path, host_directory, "--output", self.directory / "merged",
                         expected_statuses=(1,))
        self.open_page((self.directory / "merged/report.html").as_uri())
        self.assertNotIn("All promises held", *self.get_texts("#verdict"))
        self.assertIn("local: <script>alert(1)</script>", self.get_texts("#verdict .failure li"))
        self.check_page()


if __name__ == "__main__":
    unittest.main()
