"""Operates real processes on loopback through the command line. Every wait is for an outcome, not for a duration."""

import csv
import json
import os
import subprocess
import tempfile
import time
import unittest
import urllib.request
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

PROGRAM = os.environ["TWINRENDER_PROGRAM"]
TIMEOUT_S = int(os.environ.get("TWINRENDER_TEST_TIMEOUT_S", 120))  # Only a hung program reaches it.
SITE_SPACING_DEGREES = 0.002
HOSTILE_SITE_IDS = ["<script>alert(1)</script>", "</script>", "=1+1"]


def wait_until(condition: Callable[[], Any]) -> Any:
    """Returns the first true result of condition."""
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition did not hold within {TIMEOUT_S} s")
        time.sleep(0.2)
    return result


def open_url(request: str | urllib.request.Request) -> bytes:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=TIMEOUT_S) as response:
        return bytes(response.read())


def request_api(dashboard_url: str, path: str, body: bytes | None = None) -> Any:
    base_url, token = dashboard_url.split("#")
    return json.loads(open_url(urllib.request.Request(base_url + path, body, {"Authorization": f"Bearer {token}"})))


class ClusterFixture(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.scenario_path = self.directory / "scenario.toml"
        self.cluster_directory = self.directory / "cluster"
        self.config_path = self.cluster_directory / "cluster.toml"

    def run_program(self, *arguments: object, expected_statuses: Sequence[int] = (0,)) -> str:
        result = subprocess.run([PROGRAM, *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                                text=True, timeout=2 * TIMEOUT_S)
        self.assertIn(result.returncode, expected_statuses, f"{arguments}: {result.stdout}")
        return result.stdout

    def run_command(self, *arguments: object, expected_statuses: Sequence[int] = (0,)) -> str:
        return self.run_program(*arguments, "--config", self.config_path, expected_statuses=expected_statuses)

    def start_command(self, *arguments: object) -> subprocess.Popen[str]:
        command = [PROGRAM, *map(str, arguments), "--config", str(self.config_path)]
        process = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.addCleanup(process.kill)
        return process

    def write_scenario(self, site_ids: Sequence[str], settings: str = "logic_voters = 1", duration_s: int = 900,
                       player_site_index: int = 0) -> None:
        """The sites lie in a row from west to east. Two players stand at one of them and tap."""
        longitude = player_site_index * SITE_SPACING_DEGREES
        tables: dict[str, list[Sequence[object]]] = {
            "sites": [["site_id", "latitude", "longitude", "max_sessions", "backhaul_ms"],
                      *([site_id, 0, index * SITE_SPACING_DEGREES, 20, 1] for index, site_id in enumerate(site_ids))],
            "waypoints": [["player_id", "time_s", "latitude", "longitude"],
                          *([player_id, time_s, 0, longitude] for player_id in "pq" for time_s in (0, duration_s))],
            "taps": [["player_id", "start_s", "end_s", "taps_per_s"], ["p", 0, duration_s, 4]],
        }
        for name, rows in tables.items():
            with open(self.directory / f"{name}.csv", "w", newline="") as file:
                csv.writer(file).writerows(rows)
        file_keys = "".join(f'{name}_file = "{name}.csv"\n' for name in tables)
        self.scenario_path.write_text(f"name = {json.dumps(site_ids[0])}\nseed = 1\nduration_s = {duration_s}\n"
                                      f"warmup_s = 1\n{file_keys}{settings}\n")

    def create_cluster(self, *options: str) -> None:
        self.addCleanup(self.stop_nodes)
        self.start_nodes("--scenario", str(self.scenario_path), *options)

    def start_nodes(self, *options: str) -> str:
        return self.run_program("cluster", "up", self.cluster_directory, "--timeout", TIMEOUT_S, *options)

    def stop_nodes(self, *options: str) -> str:
        return self.run_program("cluster", "down", self.cluster_directory, *options)

    def start_load(self) -> subprocess.Popen[str]:
        return self.start_command("loadgen", "--scenario", self.scenario_path, "--output", self.directory / "load",
                                  "--name", "test", "--threads", 1)

    def start_dashboard(self, *options: str) -> tuple[subprocess.Popen[str], str]:
        """Returns the process and its URL."""
        process = self.start_command("dashboard", *options)
        assert process.stdout
        return process, process.stdout.readline().strip()

    def get_statuses(self, kind: str) -> dict[Any, Any]:
        """Returns the status of each reachable node by id. kind is "logic" or "edges"."""
        nodes = json.loads(self.run_command("status", "--json", expected_statuses=(0, 1)))[kind]
        return {node["id"]: node["status"] for node in nodes if node["is_reachable"]}

    def get_leader_status(self) -> Any:
        return wait_until(lambda: next(
            (status for status in self.get_statuses("logic").values() if status["consensus"]["is_ready_leader"]), None))

    def run_on_leader(self, *arguments: object) -> None:
        """Repeats the command, since a slow machine may cause elections."""
        wait_until(lambda: "error:" not in self.run_command(*arguments, expected_statuses=(0, 1)))

    def wait_for_players(self, site_id: str, player_count: int = 2) -> None:
        """Waits until the site streams to that many players."""
        def count_players() -> int:
            status = self.get_statuses("edges").get(site_id)
            return int(status["statistics"]["instance_count"] - status["statistics"]["twin_count"]) if status else -1

        wait_until(lambda: count_players() == player_count)

    def append_table(self, kind: str, port: int, **keys: object) -> None:
        """Appends a [[logic]] or [[edge]] table with the host of the existing ones."""
        text = self.config_path.read_text()
        host = text.split("\naddress = '")[1].split("'")[0].rsplit(":", 1)[0]
        keys |= {"address": f"{host}:{port}", "admin_address": f"{host}:{port + 1000}"}
        lines = "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
        self.config_path.write_text(f"{text}\n[[{kind}]]\n{lines}")

    def delete_table(self, line: str) -> None:
        tables = self.config_path.read_text().split("\n\n")
        self.config_path.write_text("\n\n".join(table for table in tables if line not in table.splitlines()))
