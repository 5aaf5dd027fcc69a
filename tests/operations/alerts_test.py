"""Evaluates packaging/alerts.yml with promtool, on the metrics of real nodes."""

import json
import re
import shutil
import subprocess
import unittest
from pathlib import Path

from cluster_fixture import wait_until
from process_fixture import NodeName, ProcessFixture

RULES_PATH = Path(__file__).resolve().parents[2] / "packaging/alerts.yml"
SAMPLE_COUNT = 15  # One per minute.


@unittest.skipUnless(shutil.which("promtool"), "promtool is not on PATH; it is in Debian's package prometheus")
class AlertsTest(ProcessFixture):
    def scrape_series(self, name: NodeName) -> dict[str, str]:
        """Returns each series with its value, and with the labels and the series that Prometheus adds."""
        labels = f'job="twinrender",instance="{name}"'
        try:
            samples = re.findall(r"^(\w+)(?:\{(.*)\})? (\S+)$", self.get_metrics(name), re.M)
        except OSError:
            return {f"up{{{labels}}}": "0"}
        return {f"{metric}{{{labels},{own_labels}}}": value
                for metric, own_labels, value in [*samples, ("up", "", "1")] if value != "+Inf"}

    def expect_alerts(self, expected: dict[str, list[NodeName]], increments: dict[str, int] | None = None,
                      values: dict[str, str] | None = None) -> None:
        """Checks the firing alerts, by name and node, when the nodes' current metrics last for SAMPLE_COUNT minutes.

        A series whose name contains a key of increments rises by that value per minute. values replaces series.
        """
        def get_increment(series: str) -> int:
            return sum(value for key, value in (increments or {}).items() if key in series)

        scraped = {series: value for name in self.processes if name in (1, 2, 3, *self.site_ids)
                   for series, value in self.scrape_series(name).items()} | (values or {})
        test = {
            "interval": "1m",
            "input_series": [{"series": series, "values": f"{value}+{get_increment(series)}x{SAMPLE_COUNT}"}
                             for series, value in scraped.items()],
            "promql_expr_test": [{
                "expr": 'group by (alertname, instance) (ALERTS{alertstate="firing"})',
                "eval_time": f"{SAMPLE_COUNT}m",
                "exp_samples": [
                    {"labels": f'{{alertname="Twinrender{alert}"' + (f',instance="{name}"}}' if name else "}"),
                     "value": 1}
                    for alert, names in expected.items() for name in names]}]}
        path = self.directory / "rules-test.yml"
        path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [test]}))
        result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)

    def test_a_healthy_cluster_raises_no_alert_and_a_killed_edge_does(self) -> None:
        subprocess.run(["promtool", "check", "rules", "--lint-fatal", RULES_PATH], check=True)
        self.start_cluster([1])
        self.run_command("drain", "b")
        self.expect_alerts({})
        self.kill_processes("a")
        self.expect_alerts({"NodeDown": ["a"], "NoReadyEdge": [""]})
        self.kill_processes(1, "b")
        self.expect_alerts({"NodeDown": [1, "a", "b"], "NoLeader": [""], "NoEdge": [""]})

    def test_a_city_that_drains_and_a_fleet_without_edges_raise_alerts(self) -> None:
        self.start_cluster([1])
        for site_id in self.site_ids:
            self.run_command("drain", site_id)
        self.expect_alerts({"NoReadyEdge": [""]})
        self.site_ids = []  # Service discovery drops the edges that have left.
        self.expect_alerts({"NoEdge": [""]})

    def test_an_edge_whose_renderers_fail_to_start_raises_an_alert(self) -> None:
        self.start_cluster([1])
        [series] = [series for series in self.scrape_series("a") if "renderers_loading" in series]
        self.expect_alerts({}, values={series: "1"})
        self.expect_alerts({"NoRenderer": ["a"], "RenderersFail": ["a", "b"]}, {"renderer_fail": 1}, {series: "1"})

    def test_a_blocked_rejoin_gate_raises_alerts(self) -> None:
        self.site_ids = []
        self.start_cluster()
        self.kill_processes(1, 2, 3)
        shutil.rmtree(self.get_data_directory(2))
        self.start_node(2)
        self.start_node(1)
        self.get_node_status(1)
        wait_until(lambda: "waits for voter 3. Start it" in self.wait_for_condition(2, "awaiting_voters"))
        self.kill_processes(1)
        self.expect_alerts({"RejoinGateBlocked": [2], "NodeNotReady": [2], "NodeDown": [1, 3], "NoLeader": [""],
                            "NoEdge": [""]})

    def test_a_diverged_replica_raises_alerts(self) -> None:
        self.start_cluster()
        players = self.start_players()
        self.wait_for_service(players)
        self.kill_processes(3)
        self.start_node(3, TEST_RULES="undeclared")
        self.wait_for_condition(3, "diverged")
        self.wait_for_service(players)
        self.kill_processes(players, "a", "b")
        self.wait_until_ready(1, 2)
        self.expect_alerts({"ReplicaDiverged": [3], "NodeNotReady": [3], "NodeDown": ["a", "b"],
                            "SessionsUnserved": [""], "NoEdge": [""]})

    def test_an_expiring_certificate_raises_an_alert(self) -> None:
        self.start_cluster([1])
        self.run_command("keys", "renew", "--days", 59)
        self.expect_alerts({"CertificateExpiring": [1, "a", "b"]})

    def test_frozen_handovers_raise_an_alert_above_one_percent(self) -> None:
        self.start_cluster([1])
        bucket = 'le="0"'
        self.expect_alerts({}, {"handover_freeze_seconds_count": 1000, bucket: 995})
        self.expect_alerts({"HandoversFreeze": [""]}, {"handover_freeze_seconds_count": 1000, bucket: 985})

    def test_sessions_without_an_edge_raise_an_alert_while_an_edge_has_no_feed(self) -> None:
        self.start_cluster([1])
        self.expect_alerts({}, {"logic_sessions": 1})
        self.expect_alerts({"SessionsUnserved": [""]}, {"logic_sessions": 1, "edge_feed_lag_seconds": 60})

    def test_what_players_see_raises_alerts(self) -> None:
        self.start_cluster([1])
        self.expect_alerts({}, {"rendered_frames": 1000, 'cause="network"': 4})
        self.expect_alerts({"RefreshesMissed": [""], "SessionsFrozen": [""], "RenderersFail": ["a", "b"]},
                           {"rendered_frames": 1000, 'cause="network"': 6, "frozen_sessions": 1, "renderer_fail": 1})


if __name__ == "__main__":
    unittest.main()
