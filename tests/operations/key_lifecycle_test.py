"""The creation, copying and retirement of keys."""

import shutil
import subprocess
import time
import unittest

from cluster_fixture import PROGRAM, ClusterFixture
from known_issue import expect_known_failure


class KeyLifecycleTest(ClusterFixture):
    def setUp(self) -> None:
        super().setUp()
        self.write_scenario(["a"])
        self.create_cluster()
        self.old_key_id = self.run_command("keys", "list").split()[0]

    def test_a_forced_retirement_ends_only_the_streams_of_its_key(self) -> None:
        self.start_load()
        self.wait_for_players("a")
        self.run_command("keys", "rotate")
        self.start_load()
        self.wait_for_players("a", 4)
        self.run_command("keys", "retire", self.old_key_id, "--force")
        self.wait_for_players("a", 2)

    def test_a_failed_key_generation_can_be_repeated(self) -> None:
        output_directory = self.directory / "keys"
        script = 'trap "" XFSZ; ulimit -f 0; exec "$0" keys generate --output "$1"'
        result = subprocess.run(["sh", "-c", script, PROGRAM, str(output_directory)], capture_output=True)
        self.assertEqual(result.returncode, 1)
        self.run_program("keys", "generate", "--output", output_directory)

    def test_cluster_up_refuses_a_copy_of_a_running_cluster(self) -> None:
        copy_directory = self.directory / "copy"
        shutil.copytree(self.cluster_directory, copy_directory, ignore=shutil.ignore_patterns("data"))
        self.assertIn("was not started from", self.run_program("cluster", "up", copy_directory, expected_statuses=(1,)))

    def test_known_issue_retirement_ignores_the_delay_of_the_issuer(self) -> None:
        issuer_directory = self.directory / "issuer"
        shutil.copytree(self.cluster_directory, issuer_directory, ignore=shutil.ignore_patterns("data"))
        self.run_command("keys", "rotate")
        time.sleep(5)
        self.run_program("token", "issue", "--lifetime", 5, "--config", issuer_directory / "cluster.toml")
        output = self.run_command("keys", "retire", self.old_key_id, "--token-lifetime", 5, expected_statuses=(0, 2))
        with expect_known_failure():
            self.assertIn("may be in use", output)


if __name__ == "__main__":
    unittest.main()
