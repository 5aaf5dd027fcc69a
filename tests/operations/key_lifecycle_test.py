"""The creation, copying and retirement of keys."""

import re
import shutil
import subprocess
import time
import unittest
from pathlib import Path

from cluster_fixture import PROGRAM, ClusterFixture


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

    def test_a_reload_fails_for_an_edge_that_keeps_a_deleted_key(self) -> None:
        self.run_command("keys", "rotate")
        keys_path = self.switch_to_operator_copy()
        self.run_command("keys", "retire", self.old_key_id, "--force", expected_statuses=(1,))
        self.assertIn(self.old_key_id, self.run_command("keys", "reload", expected_statuses=(1,)))
        shutil.copy(keys_path, self.cluster_directory / "keys")
        self.run_command("keys", "reload")

    def test_key_commands_fail_for_an_edge_that_keeps_another_expiry_limit(self) -> None:
        self.run_command("keys", "rotate")
        self.backdate_activation()
        retire = ("keys", "retire", self.old_key_id, "--token-lifetime")
        self.run_command(*retire, 300)
        keys_path = self.switch_to_operator_copy()
        self.assertIn("token_expiry_max_unix_s", self.run_command(*retire, 86_400, expected_statuses=(1,)))
        self.assertIn("token_expiry_max_unix_s", self.run_command("keys", "reload", expected_statuses=(1,)))
        shutil.copy(keys_path, self.cluster_directory / "keys")
        self.run_command("keys", "reload")

    def test_key_commands_fail_for_an_edge_with_another_secret_under_the_same_id(self) -> None:
        self.run_command("keys", "rotate")
        self.backdate_activation()
        self.run_command("keys", "retire", self.old_key_id, "--token-lifetime", 3600)
        new_key_id = self.run_command("keys", "list").split()[0]
        keys_path = self.switch_to_operator_copy()
        keys_path.write_text(re.sub(r'(?<=secret = ")\w+', lambda secret: secret[0][::-1], keys_path.read_text()))
        for arguments, key_id in ((["reload"], new_key_id), (["activate", new_key_id], new_key_id),
                                  (["retire", self.old_key_id], self.old_key_id), (["reload"], self.old_key_id)):
            output = self.run_command("keys", *arguments, expected_statuses=(1,))
            self.assertIn(f"another secret for key {key_id}", output)
        shutil.copy(keys_path, self.cluster_directory / "keys")
        self.run_command("keys", "reload")
        self.run_command("keys", "activate", new_key_id)

    def test_key_commands_refuse_a_duplicate_key_id(self) -> None:
        with open(self.cluster_directory / "keys/token_keys.toml", "a") as file:
            file.write(f'[[key]]\nid = {self.old_key_id}\nsecret = "{"ab" * 32}"\n')
        for command in ("list", "reload"):
            self.assertIn(f"also has id={self.old_key_id}", self.run_command("keys", command, expected_statuses=(2,)))
        self.assertEqual(self.get_statuses("edges")["a"]["token_key_ids"], [int(self.old_key_id)])

    def test_a_retired_key_accepts_the_tokens_of_a_late_issuer(self) -> None:
        self.check_late_issuer([])

    def test_a_repeated_retirement_corrects_too_short_a_lifetime(self) -> None:
        self.check_late_issuer(["--token-lifetime", "300"], ["--token-lifetime", "86400"])

    def test_a_retirement_without_a_lifetime_deletes_an_expired_retired_key(self) -> None:
        self.run_command("keys", "rotate")
        self.run_command("keys", "retire", self.old_key_id, expected_statuses=(2,))
        keys_path = self.cluster_directory / "keys/token_keys.toml"
        text = keys_path.read_text()
        for remaining_s in (3600, -1):
            keys_path.write_text(f"{text}token_expiry_max_unix_s = {int(time.time()) + remaining_s}\n")
            self.run_command("keys", "retire", self.old_key_id)
            self.assertEqual(self.old_key_id in self.run_command("keys", "list").split(), remaining_s > 0)

    def switch_to_operator_copy(self) -> Path:
        """Makes the commands use a copy of the keys, which no edge reads. Returns its token_keys.toml."""
        operator_directory = self.directory / "operator"
        shutil.copytree(self.cluster_directory, operator_directory, ignore=shutil.ignore_patterns("data"))
        self.config_path = operator_directory / "cluster.toml"
        return operator_directory / "keys/token_keys.toml"

    def backdate_activation(self) -> None:
        keys_path = self.cluster_directory / "keys/token_keys.toml"
        keys_path.write_text(re.sub(r"(?<=issuing_end_unix_s = )\d+", str(int(time.time()) - 2 * 86_400),
                                    keys_path.read_text()))

    def check_late_issuer(self, *retirement_options: list[str]) -> None:
        issuer_directory = self.directory / "issuer"
        shutil.copytree(self.cluster_directory, issuer_directory, ignore=shutil.ignore_patterns("data"))
        self.run_command("keys", "rotate")
        # The activation was two days ago, and the issuer still has the old file.
        self.backdate_activation()
        for options in retirement_options:
            self.run_command("keys", "retire", self.old_key_id, *options)
        self.assertIn(f"{self.old_key_id}\tretired", self.run_command("keys", "list"))
        self.assertIn("is retired", self.run_command("keys", "activate", self.old_key_id, expected_statuses=(2,)))
        own_config_path, self.config_path = self.config_path, issuer_directory / "cluster.toml"
        self.start_load()
        self.config_path = own_config_path
        self.wait_for_players("a")
        self.run_command("keys", "retire", self.old_key_id, "--force")
        self.assertNotIn(self.old_key_id, self.run_command("keys", "list"))
        self.wait_for_players("a", 0)


if __name__ == "__main__":
    unittest.main()
