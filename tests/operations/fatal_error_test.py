"""The log of a node that exits with an error."""

import json
import resource
import signal
import subprocess
import unittest
from typing import Any

from cluster_fixture import PROGRAM, TIMEOUT_S
from process_fixture import ProcessFixture


class FatalErrorTest(ProcessFixture):
    def parse_last_event(self, log: str) -> Any:
        """Requires that every line is JSON."""
        event = [json.loads(line) for line in log.splitlines()][-1]
        self.assertEqual(event["event"], "exited")
        return event

    def test_a_failed_start_is_logged_as_json(self) -> None:
        self.start_cluster([1])
        # The running node holds the address and the data directory.
        event = self.parse_last_event(self.run_command("logic", "--id", 1, expected_statuses=(1, 2)))
        self.assertEqual(event["node_id"], 1)
        self.assertIn(f"{self.host}:12001", event["cause"])
        self.config_path.write_text("not TOML")
        event = self.parse_last_event(self.run_command("edge", "--site", 'a"\n', expected_statuses=(2,)))
        self.assertEqual(event["site_id"], 'a"\n')
        self.assertIn("cluster.toml", event["cause"])
        self.assertTrue(self.run_command("status", expected_statuses=(2,)).startswith("error: "))

    def test_a_disk_error_is_logged_as_json(self) -> None:
        self.write_config([1])
        self.run_command("keys", "generate")

        def limit_file_size() -> None:
            signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
            resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))

        result = subprocess.run([PROGRAM, "logic", "--id", "1", "--bootstrap", "--config", self.config_path],
                                capture_output=True, text=True, timeout=TIMEOUT_S, preexec_fn=limit_file_size)
        self.assertEqual(result.returncode, 1)
        self.assertIn("File too large", self.parse_last_event(result.stderr)["cause"])


if __name__ == "__main__":
    unittest.main()
