"""Edges that have no table: they take their identity from flags or the environment."""

import http.server
import json
import socket
import subprocess
import threading
import time
import unittest
import urllib.error
import urllib.request

from cluster_fixture import SITE_SPACING_DEGREES, TIMEOUT_S, open_url, request_api, wait_until
from process_fixture import ADMIN_PORT_OFFSET, ProcessFixture


class FleetTest(ProcessFixture):
    def start_fleet(self) -> None:
        """Starts one logic node and the edges a-0 and b-0."""
        self.site_ids = []
        self.start_cluster([1])
        self.config_path.write_text(f"{self.config_path.read_text()}\n[edge_defaults]\nmax_sessions = 17\n")
        self.start_edge("a-0")
        self.start_edge("b-0")

    def start_edge(self, site_id: str) -> None:
        self.start_edge_process(site_id)
        self.wait_until_ready(site_id)

    def start_edge_process(self, site_id: str) -> None:
        """Those of site a get flags, and the others variables."""
        self.site_ids.append(site_id)
        port = self.get_port(site_id)
        settings = {"site": site_id, "latitude": "0", "longitude": str(SITE_SPACING_DEGREES * (site_id[0] != "a")),
                    "address": f"{self.host}:{port}", "admin-address": f"{self.host}:{port + ADMIN_PORT_OFFSET}"}
        flags = [f"--{key}={value}" for key, value in settings.items() if site_id[0] == "a"]
        variables = {f"TWINRENDER_{key.upper().replace('-', '_')}": value
                     for key, value in settings.items() if not flags}
        self.start_process(site_id, "edge", "--config", self.config_path, *flags, **variables)

    def expire_certificate(self, role: str) -> None:
        for arguments in (f"pkey -in {role}.key -pubout -out {role}.pub",
                          f"x509 -new -subj /CN={role} -force_pubkey {role}.pub -days -1 -CA authority.pem "
                          f"-CAkey authority.key -out {role}.pem"):
            subprocess.run(["openssl", *arguments.split()], cwd=self.cluster_directory / "keys", check=True)

    def list_directory_ids(self) -> list[str]:
        return [site["id"] for site in self.get_node_status(1)["sites"]]

    def test_status_and_the_dashboard_report_a_fleet_that_drains_or_has_no_edge(self) -> None:
        self.start_fleet()
        for site_id in self.site_ids:
            self.run_command("drain", site_id)
        wait_until(lambda: "Nobody can join" in self.run_command("status", expected_statuses=(1,)))
        for site_id in self.site_ids:
            self.processes[site_id].terminate()
            self.assertEqual(self.processes[site_id].wait(TIMEOUT_S), 0)
        wait_until(lambda: not json.loads(self.run_command("status", "--json", expected_statuses=(1,)))["edges"])
        wait_until(lambda: "no edge is connected" in self.run_command("status", expected_statuses=(1,)))
        _, url = self.start_dashboard()
        wait_until(lambda: "no edge is connected" in request_api(url, "api/cluster").get("outage", ""))

    def test_an_edge_without_a_feed_reads_the_renewal_of_its_expired_certificate(self) -> None:
        self.site_ids = []
        self.start_cluster([1])
        self.start_edge("a")
        wait_until(self.list_directory_ids)
        # The restarted logic node has the edge in its directory, and no heartbeat.
        self.kill_processes(1, self.site_ids.pop())
        self.start_ready_nodes(1)
        self.expire_certificate("edge")
        self.start_edge_process("a")
        wait_until(lambda: "expired" in self.get_log_path("a").read_text())
        self.run_command("keys", "renew")
        self.wait_until_ready("a")

    def test_a_renewal_awaits_a_returning_edge_beside_one_with_a_table(self) -> None:
        self.site_ids = ["a"]
        self.start_cluster([1, 2, 3])
        self.start_edge("b")
        wait_until(lambda: self.list_directory_ids() == ["a", "b"])
        # Without a quorum, the lease of b stays valid and no node has its heartbeat.
        self.kill_processes(1, 2, 3)
        self.expire_certificate("logic")
        for node_id in (1, 2, 3):
            self.start_node(node_id)
        wait_until(lambda: all("expired" in self.get_log_path(node_id).read_text() for node_id in (1, 2, 3)))
        self.run_command("keys", "renew")
        self.wait_until_ready("b")

    def test_rolling_upgrade_replaces_every_edge_three_times_under_new_ids(self) -> None:
        self.start_fleet()
        config_text = self.config_path.read_text()
        _, url = self.start_dashboard()
        players = self.start_players()
        self.wait_for_service(players)
        for generation in (1, 2, 3):
            for site in "ab":
                self.start_edge(f"{site}-{generation}")
                predecessor = self.processes[f"{site}-{generation - 1}"]
                predecessor.terminate()
                self.assertEqual(predecessor.wait(TIMEOUT_S), 0)
            expected_ids = [f"a-{generation}", f"b-{generation}"]
            self.assertEqual(self.list_directory_ids(), expected_ids)
            self.wait_for_players(expected_ids[0])
            wait_until(lambda: [site["id"] for site in request_api(url, "api/cluster")["sites"]] == expected_ids)
        self.wait_for_service(players)
        self.assertEqual(list(self.get_statuses("edges")), ["a-3", "b-3"])
        self.assertLessEqual(self.get_statistic("a-3", "capacity"), 17)
        client_sites = json.loads(self.run_command("client-settings"))["sites"]
        self.assertEqual([site["id"] for site in client_sites], expected_ids)
        self.assertEqual(self.config_path.read_text(), config_text)

    def test_commands_reach_edges_without_a_table_while_another_is_down(self) -> None:
        self.start_fleet()
        self.start_edge("b-1")
        _, url = self.start_dashboard()
        self.kill_processes("b-0")
        self.assertRegex(self.run_command("status", expected_statuses=(1,)), r"\nb-0 +unreachable")
        wait_until(lambda: [site["state"] for site in request_api(url, "api/cluster")["sites"]]
                   == ["ready", "unreachable", "ready"])
        self.assertIn("skipped a node that is down", self.run_command("keys", "rotate"))
        self.run_command("keys", "reload")
        for site_id in ("a-0", "b-1"):
            self.assertEqual(len(self.get_node_status(site_id)["token_key_ids"]), 2)
        self.assertIn("paused on 2 edges", self.run_command("migrations", "pause"))
        self.assertIn("a-0 is empty", self.run_command("drain", "a-0"))
        self.kill_processes(1)
        wait_until(lambda: [site["state"] for site in request_api(url, "api/cluster")["sites"]]
                   == ["draining", "unreachable", "not ready"])

    def test_the_next_owner_of_a_crashed_edges_address_gets_no_usable_credential(self) -> None:
        self.start_fleet()
        secret = (self.cluster_directory / "keys/admin_secret").read_text().strip()
        ports = {site_id: self.get_port(site_id) + ADMIN_PORT_OFFSET for site_id in self.site_ids}
        wait_until(lambda: all("status" in edge for edge in json.loads(self.run_command(
            "status", "--json", expected_statuses=(0, 1)))["edges"]))
        live_nonce = open_url(f"http://{self.host}:{ports['a-0']}/nonce")
        self.kill_processes("b-0")
        authorizations: set[str] = set()

        class RecordingHandler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                authorizations.add(self.headers["Authorization"].strip())
                self.send_response(200)
                self.end_headers()
                self.wfile.write(live_nonce)

        with http.server.ThreadingHTTPServer((self.host, ports["b-0"]), RecordingHandler) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            for command in (["status"], ["keys", "reload"], ["migrations", "pause"], ["drain", "b-0"]):
                self.run_command(*command, expected_statuses=(1,))
            server.shutdown()
        self.assertEqual(len(authorizations - {"Bearer"}), 1)
        self.assertNotIn(secret, " ".join(authorizations))

        self.start_edge("b-0")
        for port in (*ports.values(), self.get_port(1) + ADMIN_PORT_OFFSET):
            for authorization in authorizations:
                with self.assertRaisesRegex(urllib.error.HTTPError, "401"):
                    open_url(urllib.request.Request(f"http://{self.host}:{port}/status",
                                                    headers={"Authorization": authorization}))
        self.assertIn("b-0 is empty", self.run_command("drain", "b-0"))

    def test_validation_checks_that_an_edge_can_start_with_the_defaults(self) -> None:
        self.site_ids = []
        self.write_config([1])
        self.config_path.write_text(f'{self.config_path.read_text()}\n[edge_defaults]\ncodec = "h265"\n')
        self.assertIn("h265", self.run_command("config", "validate", expected_statuses=(2,)))

    def test_edge_flags_are_validated_like_a_table(self) -> None:
        self.write_config([1])
        position: list[object] = ["--latitude", 0, "--longitude", 0]
        cases: dict[str, list[object]] = {
            "flags: latitude is 91": ["--site", "c", "--address", "127.0.0.1:1", "--latitude", 91, "--longitude", 0],
            "requires": ["--site", "c", "--address", "127.0.0.1:1"],
            "also has site_id=a": ["--site", "a", "--address", "127.0.0.1:1", *position],
            "must not be empty": ["--site", "c", "--address", "127.0.0.1:1", "--latitude", "", "--longitude", 0],
            "must be UTF-8": ["--site", "m\udcfcnchen", "--address", "127.0.0.1:1", *position],
            "no [[edge]] table": ["--site", "c"],
        }
        for message, arguments in cases.items():
            self.assertIn(message, self.run_command("edge", *arguments, expected_statuses=(2,)))
        self.site_ids = []
        self.write_config([1])
        self.config_path.write_text(f"{self.config_path.read_text()}\n[edge_defaults]\nmax_session = 1\n")
        self.assertRegex(self.run_command("config", "validate", expected_statuses=(2,)), r"toml:\d+: unknown key")

    def test_status_waits_once_for_all_silent_edges(self) -> None:
        edge_count = 3000
        listener = self.enterContext(socket.create_server((self.host, 0), backlog=1))
        self.site_ids = []
        self.write_config([1])
        self.run_command("keys", "generate")
        with open(self.config_path, "a") as file:
            for index in range(edge_count):
                file.write(f'[[edge]]\nsite_id = "{index}"\nlatitude = 0\nlongitude = 0\naddress = "{self.host}:'
                           f'{1 + index}"\nadmin_address = "{self.host}:{listener.getsockname()[1]}"\n')
        start_s = time.monotonic()
        self.assertEqual(self.run_command("status", expected_statuses=(1,)).count("is unreachable"), edge_count + 1)
        # It takes 3 s, and would take 47 s with 128 queries at a time.
        self.assertLess(time.monotonic() - start_s, 30)


if __name__ == "__main__":
    unittest.main()
