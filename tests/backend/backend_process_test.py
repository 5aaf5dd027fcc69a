"""The backend API of real logic nodes."""

import base64
import http.client
import json
import re
import shutil
import signal
import socket
import ssl
import time
import unittest
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Any

import jsonschema
from api_client import ApiClient, LogicConnection
from audit_backend import READER_NAME, AuditBackend
from backend_checker import ECHO_COMMAND, find_violation
from cluster_fixture import TIMEOUT_S, open_url, wait_until
from known_issue import expect_known_failure
from process_fixture import ADMIN_PORT_OFFSET, ProcessFixture

DESCRIPTION = json.loads((Path(__file__).parents[2] / "docs/backend-api.json").read_text())
BACKEND_PORT_OFFSET = 2000


def create_batch(first_sequence: object, *payloads: bytes, producer: object = "p") -> dict[str, object]:
    return {"producer": producer, "first_sequence": first_sequence,
            "payloads": [base64.b64encode(payload).decode() for payload in payloads]}


def validate_value(value: Any, schema: dict[str, Any]) -> None:
    jsonschema.validate(value, schema | {"components": DESCRIPTION["components"]}, jsonschema.Draft202012Validator)


class BackendFixture(ProcessFixture):
    def setUp(self) -> None:
        super().setUp()
        self.keys_directory = self.cluster_directory / "keys"
        self.seen_replies: set[tuple[str, str]] = set()

    def write_config(self, logic_ids: Iterable[int], learner_ids: Collection[int] = ()) -> None:
        super().write_config(logic_ids, learner_ids)
        self.config_path.write_text(re.sub(r"\nid = (\d+)", lambda match: (
            f'{match[0]}\nbackend_address = "{self.get_address(int(match[1]))}"'), self.config_path.read_text()))

    def get_address(self, node_id: int) -> str:
        return f"{self.host}:{self.get_port(node_id) + BACKEND_PORT_OFFSET}"

    def start_fleet_edge(self, site_id: str, longitude: float, **environment: str) -> None:
        if site_id not in self.site_ids:
            self.site_ids.append(site_id)
        port = self.get_port(site_id)
        self.start_process(site_id, "edge", "--config", self.config_path, "--site", site_id, "--latitude", 0,
                           "--longitude", longitude, "--address", f"{self.host}:{port}",
                           "--admin-address", f"{self.host}:{port + ADMIN_PORT_OFFSET}", **environment)
        self.wait_until_ready(site_id)

    def read_secret(self, name: str = "backend_secret") -> str:
        return (self.keys_directory / name).read_text().strip()

    def send_request(self, path: str, body: object = None, secret: str | None = None) -> tuple[int, Any]:
        """Checks the reply against the OpenAPI description, and also the request if it has succeeded."""
        context = ssl.create_default_context(cafile=self.keys_directory / "authority.pem")
        connection = LogicConnection(self.get_address(1), context, TIMEOUT_S)
        self.addCleanup(connection.close)
        method = "GET" if body is None else "POST"
        connection.request(method, path, body if body is None or isinstance(body, bytes) else json.dumps(body),
                           {"Authorization": "Bearer " + (self.read_secret() if secret is None else secret)})
        response = connection.getresponse()
        url = urllib.parse.urlsplit(path)
        operation = DESCRIPTION["paths"][url.path][method.lower()]
        described = operation["responses"][str(response.status)]
        if "$ref" in described:
            described = DESCRIPTION["components"]["responses"][described["$ref"].split("/")[-1]]
        content_type = response.headers.get_content_type()
        text = response.read().decode(errors="replace")
        reply = json.loads(text) if content_type == "application/json" else text
        validate_value(reply, described["content"][content_type]["schema"])
        if response.status == 200 and body is not None:
            validate_value(body, operation["requestBody"]["content"]["application/json"]["schema"])
        elif response.status == 200:
            names = {parameter["name"] for parameter in operation["parameters"]}
            self.assertLessEqual(set(urllib.parse.parse_qs(url.query)), names)
        self.seen_replies.add((url.path, str(response.status)))
        return response.status, reply

    def call_api(self, path: str, body: object = None, expected_status: int = 200) -> Any:
        """Repeats the request while a loaded machine makes the node unavailable."""
        status, reply = wait_until(lambda: result if (result := self.send_request(path, body))[0] != 503 else None)
        self.assertEqual(status, expected_status, reply)
        return reply


class BackendProcessTest(BackendFixture):
    def test_server_gives_every_reply_of_its_description(self) -> None:
        self.start_cluster()
        echo = ECHO_COMMAND.pack(1, 1, 7)
        reply = self.call_api("/v1/commands", create_batch(1, echo))
        self.assertEqual(self.call_api("/v1/commands", create_batch(1, echo)), reply)
        self.assertEqual(self.call_api("/v1/commands", create_batch(3, echo), 409)["next_sequence"], 2)
        self.assertEqual(self.call_api("/v1/commands", create_batch(1, b""), 409)["error"], "sequence_conflict")
        for sequence in range(1, 66):
            self.call_api("/v1/commands", create_batch(sequence, b"") | {"producer": "other"})
        expired_reply = self.call_api("/v1/commands", create_batch(1, b"") | {"producer": "other"}, 409)
        self.assertEqual((expired_reply["error"], expired_reply["next_sequence"]), ("sequence_gap", 66))
        page = self.call_api("/v1/events?limit=5&wait_ms=10000")
        self.assertEqual([event["tick"] for event in page["events"]], reply["ticks"])
        self.call_api("/v1/events/acknowledge", {"cursor": page["cursor"]})
        self.assertEqual(self.call_api("/v1/events")["events"], [])
        self.assertEqual(self.call_api(f"/v1/events?cursor={page['cursor']}")["cursor"], page["cursor"])

        login = {"account_id": str(2**64 - 1), "latitude": 0, "longitude": 1, "browser": True}
        wait_until(lambda: len(self.call_api("/v1/credentials", login)["sites"]) == 2)
        settings = self.call_api("/v1/credentials", login)
        expected_settings = json.loads(self.run_command("client-settings", "--browser"))
        expected_settings["sites"].reverse()
        self.assertEqual({key: settings[key] for key in expected_settings}, expected_settings)
        renewal = login | {"session_id": settings["session_id"], "lifetime_s": 60}
        self.assertEqual(self.call_api("/v1/credentials", renewal)["session_id"], settings["session_id"])
        self.assertFalse(self.call_api("/v1/sessions/close", {"session_id": settings["session_id"]})["was_open"])
        self.assertEqual(self.call_api("/v1/credentials", renewal, 409)["error"], "session_revoked")

        valid_bodies = {"/v1/commands": create_batch(2), "/v1/events": None, "/v1/credentials": login,
                        "/v1/events/acknowledge": {"cursor": page["cursor"]}, "/v1/sessions/close": {"session_id": 1}}
        for path, body in valid_bodies.items():
            self.assertEqual(self.send_request(path, body, self.read_secret("admin_secret"))[0], 401)
            self.assertEqual(self.send_request(path + "?limit=0", body and b"[")[0], 400)
            if body:
                self.assertEqual(self.send_request(path, b" " * (8 << 20))[0], 413)

        self.kill_processes(1, 2, 3, *self.site_ids)
        self.start_node(1)
        wait_until(lambda: '"started"' in self.get_log_path(1).read_text())
        for path, body in valid_bodies.items():
            self.assertEqual(self.send_request(path, body)[0], 503)

        self.kill_processes(1)
        self.get_data_directory(1).rename(self.directory / "old")
        self.start_cluster([1])
        self.assertEqual(self.call_api(f"/v1/events?cursor={page['cursor']}", None, 409)["error"], "unknown_cursor")
        self.assertEqual(self.seen_replies, {(path, status) for path, item in DESCRIPTION["paths"].items()
                                             for operation in item.values() for status in operation["responses"]})

    def test_integers_may_have_a_decimal_point_and_optional_fields_may_be_null(self) -> None:
        self.start_cluster([1])
        login = {"account_id": 7.0, "latitude": 0, "longitude": 0}
        cases: list[tuple[dict[str, Any], int]] = [({"lifetime_s": 6e4}, 60000),
                                                   ({"lifetime_s": None, "session_id": None, "browser": None}, 3600)]
        for fields, lifetime_s in cases:
            expiry_unix_s = self.call_api("/v1/credentials", login | fields)["expiry_unix_s"]
            self.assertAlmostEqual(expiry_unix_s - time.time(), lifetime_s, delta=TIMEOUT_S)
        # The last one may be a rounded id of another account.
        for account_id in (7.5, 6.99, -7.0, 0.0, None, 2.0**53):
            self.assertIn("account_id", self.call_api("/v1/credentials", login | {"account_id": account_id}, 400))

    def start_request(self, path: str, authorization: str) -> LogicConnection:
        context = ssl.create_default_context(cafile=self.keys_directory / "authority.pem")
        connection = LogicConnection(self.get_address(1), context, TIMEOUT_S)
        self.addCleanup(connection.close)
        connection.request("GET", path, None, {"Authorization": authorization})
        return connection

    def test_known_issue_chunked_body_may_have_a_trailer(self) -> None:
        self.site_ids = []
        self.start_cluster([1])
        body = json.dumps(create_batch(1)).encode()

        def post_chunk(trailer: bytes) -> int:
            context = ssl.create_default_context(cafile=self.keys_directory / "authority.pem")
            connection = LogicConnection(self.get_address(1), context, TIMEOUT_S)
            self.addCleanup(connection.close)
            connection.request("POST", "/v1/commands", b"%x\r\n%s\r\n0\r\n%s\r\n" % (len(body), body, trailer),
                               {"Authorization": "Bearer " + self.read_secret(), "Transfer-Encoding": "chunked"})
            return connection.getresponse().status

        wait_until(lambda: post_chunk(b"") == 200)
        status = post_chunk(b"Server-Timing: total;dur=1\r\n")
        with expect_known_failure():
            self.assertEqual(status, 200)

    def test_only_the_authorization_scheme_is_case_insensitive(self) -> None:
        self.site_ids = []
        self.start_cluster([1])
        secret = self.read_secret()
        for authorization, status in ((f"bearer {secret}", 404), (f"BEARER  {secret}", 404), (secret, 401),
                                      (f"Bearer {secret.swapcase()}", 401), (f"Basic {secret}", 401), ("Bearer", 401)):
            response = self.start_request("/v1/unknown", authorization).getresponse()
            self.assertEqual(response.status, status)
            self.assertNotEqual(response.read(), b"")

    def test_cancelled_polls_free_their_slots(self) -> None:
        self.site_ids = []
        self.start_cluster([1])
        path = f"/v1/events?cursor={self.call_api('/v1/events')['cursor']}&wait_ms=10000"
        start_time = time.monotonic()
        connections = [self.start_request(path, f"Bearer {self.read_secret()}") for _ in range(17)]
        wait_until(lambda: "16 readers" in str(self.send_request("/v1/events")[1]))
        for connection in connections:
            connection.close()
        self.call_api("/v1/events")
        self.assertLess(time.monotonic() - start_time, 10, "only the end of wait_ms has freed a slot")

    def test_node_without_a_quorum_renews_no_credentials(self) -> None:
        """It cannot tell whether the others have revoked the session."""
        self.start_cluster()
        login = {"account_id": 1, "latitude": 0, "longitude": 0}
        renewal = login | {"session_id": self.call_api("/v1/credentials", login)["session_id"]}
        self.kill_processes(2, 3)
        self.assertEqual(self.send_request("/v1/credentials", renewal)[0], 503)
        self.start_ready_nodes(2, 3)
        self.call_api("/v1/credentials", renewal)

    def test_node_without_a_quorum_stops_answering_logins(self) -> None:
        """Its list of sites may be outdated."""
        self.start_cluster()
        login = {"account_id": 1, "latitude": 0, "longitude": 0}
        self.call_api("/v1/credentials", login)
        self.kill_processes(2, 3)
        wait_until(lambda: self.send_request("/v1/credentials", login)[0] == 503)
        self.start_ready_nodes(2, 3)
        self.call_api("/v1/credentials", login)

    def test_a_login_has_the_video_settings_of_a_fleet(self) -> None:
        self.site_ids = []
        self.write_config([1])
        self.config_path.write_text(
            f'{self.config_path.read_text()}\n[edge_defaults]\ncodec = "tile"\nframe_scale = 2\n')
        self.run_command("keys", "generate")
        self.start_node(1, "--bootstrap")
        self.start_fleet_edge("a", 0)
        settings = self.call_api("/v1/credentials", {"account_id": 1, "latitude": 0, "longitude": 0})
        self.assertEqual((settings["codec"], settings["frame_format"]["width"]), ("tile", 256))

    def test_a_login_has_the_settings_that_most_edges_accept(self) -> None:
        """The logic node's build and configuration have other ones."""
        self.site_ids = []
        self.start_cluster([1])
        self.config_path.write_text(f'{self.config_path.read_text()}\n[edge_defaults]\ncodec = "tile"\n')

        def wait_for_login(compatibility_id: str, *site_ids: str) -> None:
            def get_login() -> tuple[str, str, list[str]]:
                login = self.call_api("/v1/credentials", {"account_id": 1, "latitude": 0, "longitude": 0})
                return login["compatibility_id"], login["codec"], sorted(site["id"] for site in login["sites"])

            wait_until(lambda: get_login() == (compatibility_id, "tile", list(site_ids)))

        self.start_fleet_edge("a", 0, TEST_COMPATIBILITY_IDS="77 77")
        self.start_fleet_edge("b", 0.01, TEST_COMPATIBILITY_IDS="77 78")
        wait_for_login("77", "a", "b")
        self.start_fleet_edge("c", 0.02, TEST_COMPATIBILITY_IDS="78 78")
        wait_for_login("78", "b", "c")

    def test_commands_report_a_node_that_issues_credentials_with_a_deleted_key(self) -> None:
        self.start_cluster([1])
        self.kill_processes(1)
        shutil.copytree(self.keys_directory, self.cluster_directory / "outdated")
        outdated_path = self.cluster_directory / "outdated.toml"
        outdated_path.write_text(self.config_path.read_text().replace('"keys"', '"outdated"'))
        self.start_process(1, "logic", "--id", 1, "--config", outdated_path)
        self.wait_until_ready(1, *self.site_ids)
        key_id = self.get_node_status(1)["issuing_key_id"]
        self.run_command("keys", "rotate")
        self.run_command("keys", "reload")
        self.run_command("keys", "retire", key_id, "--force")
        self.assertIn(f"with key {key_id}", self.run_command("keys", "reload", expected_statuses=(1,)))
        self.assertIn("unusable_issuing_key", self.run_command("status", expected_statuses=(1,)))
        shutil.copy(self.keys_directory / "token_keys.toml", self.cluster_directory / "outdated")
        self.run_command("keys", "reload")

    def test_bad_requests_are_refused_with_their_cause_and_have_no_effect(self) -> None:
        self.start_cluster([1])
        login = {"account_id": 1, "latitude": 0, "longitude": 0}
        requests: list[tuple[str, object, str]] = [
            ("/v1/commands", create_batch(1, bytes(8193)), "payloads[0] has 8193 bytes"),
            ("/v1/commands", create_batch(1, *[b""] * 1025), "1025 payloads"),
            ("/v1/commands", create_batch(1, *[bytes(8192)] * 17), "139264 bytes"),
            ("/v1/commands", create_batch(1) | {"payloads": ["*"]}, "base64"),
            ("/v1/commands", create_batch(1, producer="a\nb"), "producer"),
            ("/v1/commands", create_batch(1, producer=1), "producer must be a string"),
            *(("/v1/commands", create_batch(value), "first_sequence") for value in (0, -1, 1.5, 2**63, None, [1])),
            ("/v1/commands", b"[" * 100_000 + b"]" * 100_000, "JSON object"),
            ("/v1/events?cursor=AAAA", None, "cursor"),
            ("/v1/events?wait_ms=10001", None, "wait_ms"),
            ("/v1/events?curser=", None, '"curser" is unknown'),
            ("/v1/credentials", login | {"lifetime_s": 86401}, "lifetime_s"),
            ("/v1/credentials", login | {"latitude": 91}, "latitude"),
            ("/v1/credentials", login | {"account_id": 0}, "account_id"),
            ("/v1/sessions/close", {"session_id": str(2**63)}, "session_id")]
        for path, body, cause in requests:
            self.assertIn(cause, self.call_api(path, body, 400))
        self.assertEqual(self.send_request("/v1/commands", b" " * (8 << 20), "")[0], 401)
        self.assertEqual(self.call_api("/v1/commands", create_batch(1, *[bytes(8192)] * 16))["next_sequence"], 17)

    def test_secret_permits_no_administration_and_travels_only_with_tls(self) -> None:
        self.start_cluster([1])
        headers = {"Authorization": "Bearer " + self.read_secret()}
        for port, path in ((self.get_port(1), "/restore"), (self.get_port("a"), "/drain")):
            url = f"http://{self.host}:{port + ADMIN_PORT_OFFSET}{path}"
            with self.assertRaisesRegex(urllib.error.HTTPError, "401"):
                open_url(urllib.request.Request(url, b"{}", headers))
        with self.assertRaises((OSError, http.client.HTTPException)):
            open_url(urllib.request.Request(f"http://{self.get_address(1)}/v1/events", None, headers))

        # Stalled handshakes occupy no thread, and one connection takes many requests.
        for _ in range(100):
            self.enterContext(socket.create_connection((self.host, self.get_port(1) + BACKEND_PORT_OFFSET)))
        client = ApiClient([self.get_address(1)], self.keys_directory)
        self.addCleanup(client.connections[0].close)
        client.post_json("/v1/commands", create_batch(1))
        self.assertIsNotNone(client.connections[0].sock)

        client.connections[0].request("GET", "/v1/events?wait_ms=10000", None, headers)
        self.processes[1].terminate()
        self.assertEqual(self.processes[1].wait(TIMEOUT_S), 0)

    def test_commands_and_events_arrive_exactly_once_through_faults_a_restore_and_a_recovery(self) -> None:
        self.start_cluster()
        self.start_players()
        backend = AuditBackend(self.directory, self.keys_directory, [self.get_address(id) for id in (1, 2, 3)],
                               {"a": 300, "b": 100})
        self.addCleanup(backend.kill_processes)

        def wait_for_events() -> None:
            tick = self.get_leader_status()["statistics"]["applied_tick"] + 30
            wait_until(lambda: backend.get_last_event_tick() > tick)

        wait_for_events()
        leader_id = self.get_leader_status()["id"]
        self.kill_processes(leader_id)
        backend.crash_process("a")
        wait_for_events()
        self.start_ready_nodes(leader_id)
        leader = self.processes[self.get_leader_status()["id"]]
        leader.send_signal(signal.SIGSTOP)
        backend.crash_process(READER_NAME)
        time.sleep(1)
        leader.send_signal(signal.SIGCONT)
        wait_for_events()
        self.assertEqual(set(backend.count_rolled_back_rows().values()), {0})

        self.run_command("backup", self.directory / "backup")
        wait_for_events()
        self.run_command("restore", self.directory / "backup")
        wait_for_events()
        wait_until(lambda: all(backend.count_rolled_back_rows().values()))
        rolled_back_count = backend.count_rolled_back_rows()[READER_NAME]

        self.take_cold_copy(1, 2, 3)
        wait_for_events()
        self.kill_processes(1, 2, 3)
        self.restore_cold_copy(1, 2, 3)
        self.recover_cluster("--accept-data-loss")
        self.start_ready_nodes(1, 2, 3)
        wait_until(lambda: backend.count_rolled_back_rows()[READER_NAME] > rolled_back_count)
        backend.finish_run(TIMEOUT_S)
        self.assertIsNone(backend.find_violation())

        events, commands = backend.query_events().fetchall(), backend.load_commands()
        first, second, *others = commands["a"]
        for wrong_events in (events[:9] + events[10:], events[:10] + events[9:], events[:len(events) // 2],
                             [*events[:9], (10, events[9][1] + 1, events[9][2]), *events[10:]]):
            self.assertIsNotNone(find_violation(wrong_events, commands))
        for wrong_rows in ([second, first, *others], [second, *others], [(first[0], -1), second, *others]):
            self.assertIsNotNone(find_violation(events, commands | {"a": wrong_rows}))


if __name__ == "__main__":
    unittest.main()
