"""The example game, client and backend, as docs/backend.md runs them."""

import json
import os
import subprocess
import sys
import unittest
from pathlib import Path
from typing import Any

from cluster_fixture import TIMEOUT_S, ClusterFixture, wait_until

BACKEND_PATH = Path(__file__).parents[2] / "examples/backend/raids.py"


def list_scalars(value: Any) -> list[str]:
    if isinstance(value, dict | list):
        return [text for item in (value.values() if isinstance(value, dict) else value) for text in list_scalars(item)]
    return [value if isinstance(value, str) else json.dumps(value)]


class BackendExampleTest(ClusterFixture):
    def start_process(self, *arguments: object) -> subprocess.Popen[str]:
        process = self.enterContext(subprocess.Popen(list(map(str, arguments)), stdout=subprocess.PIPE,
                                                     stderr=subprocess.STDOUT, text=True))
        self.addCleanup(process.kill)
        return process

    def run_backend(self, *arguments: object) -> str:
        return subprocess.check_output([sys.executable, "-B", BACKEND_PATH, self.config_path, *map(str, arguments)],
                                       text=True, timeout=TIMEOUT_S)

    def log_in(self, account_id: int) -> Any:
        return wait_until(lambda: (settings := json.loads(self.run_backend("login", account_id, 0, 0)))
                          and len(settings["sites"]) == 2 and settings)

    def start_player(self, settings: Any) -> subprocess.Popen[str]:
        keys = ("credentials", "compatibility_id", "frame_format", "codec", "sites")
        return self.start_process(os.environ["PLAY_PROGRAM"], *list_scalars([settings[key] for key in keys]))

    def wait_for_catches(self, *expected_catches: str) -> None:
        wait_until(lambda: tuple(line.split(" ", 1)[1] for line in self.run_backend("catches").splitlines())
                   == expected_catches)

    def expect_expiry(self, player: subprocess.Popen[str]) -> None:
        self.assertIn("the session expired", player.communicate(timeout=TIMEOUT_S)[0])

    def test_example_names_a_missing_backend_address(self) -> None:
        config_path = self.directory / "cluster.toml"
        config_path.write_text('keys_directory = "keys"\n[[logic]]\nid = 1\n')
        backend = self.start_process(sys.executable, "-B", BACKEND_PATH, config_path, "catches")
        self.assertRegex(backend.communicate(timeout=TIMEOUT_S)[0], "^error: .* has a backend_address")

    def test_example_stores_each_catch_once_and_removes_players(self) -> None:
        self.write_scenario(["a", "b"])
        self.create_cluster()
        self.start_process(sys.executable, "-B", BACKEND_PATH, self.config_path, "serve")
        self.assertIn("applied at tick", self.run_backend("raid", 1, 0, 500))
        # The player ends after a handover, for which both twins must have the record of its catch.
        output = self.start_player(self.log_in(7)).communicate(timeout=2 * TIMEOUT_S)[0]
        self.assertRegex(output, "handover to b completed")
        self.assertNotIn("mismatch", output)
        self.wait_for_catches("7 1")

        # The record has outlived the session, so the account does not catch the first raid again.
        settings = self.log_in(7)
        player = self.start_player(settings)
        wait_until(lambda: self.get_leader_status()["statistics"]["session_count"] == 1)
        self.run_backend("raid", 2, 0, 100)
        self.wait_for_catches("7 1", "7 2")
        self.assertTrue(json.loads(self.run_backend("kick", settings["session_id"]))["was_open"])
        self.expect_expiry(player)
        self.expect_expiry(self.start_player(settings))

        player = self.start_player(self.log_in(8))
        self.wait_for_catches("7 1", "7 2", "8 2")
        self.run_backend("ban", 8)
        self.expect_expiry(player)
        self.expect_expiry(self.start_player(self.log_in(8)))


if __name__ == "__main__":
    unittest.main()
