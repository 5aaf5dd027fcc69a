"""Numbers, output streams and exit statuses of the commands."""

import re
import struct
import subprocess
import time
import unittest

from cluster_fixture import PROGRAM, TIMEOUT_S, wait_until
from process_fixture import ProcessFixture


class CommandLineTest(ProcessFixture):
    def setUp(self) -> None:
        super().setUp()
        self.write_config([1])
        self.run_command("keys", "generate")

    def run_with_redirection(self, command: str, redirection: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(["sh", "-c", f'exec "$0" {command} --config "$1" {redirection}', PROGRAM,
                               str(self.config_path)], capture_output=True, text=True, timeout=TIMEOUT_S)

    def test_zero_padded_numbers_are_decimal(self) -> None:
        start_unix_s = int(time.time())
        token = self.run_command("token", "issue", "--session", "00123", "--lifetime", "0700000")
        _, session_id, expiry_unix_s = struct.unpack_from("<IQq", bytes.fromhex(token))
        self.assertEqual(session_id, 123)
        self.assertGreaterEqual(expiry_unix_s, start_unix_s + 699_999)
        for command in ("keys retire", "keys activate", "member add", "logic --id"):
            self.assertIn("id=10\n", self.run_command(*command.split(), "010", expected_statuses=(2,)))
        self.run_program("scenario", "generate", "rush-hour", "--players", "09", "--seed", "010",
                         "--output", self.directory / "generated")
        self.assertIn("seed = 10\n", (self.directory / "generated/scenario.toml").read_text())

    def test_every_integer_option_refuses_other_bases_and_overflow(self) -> None:
        options = ["member remove", "member add", "keys retire", "keys activate", "keys retire 1 --token-lifetime",
                   "keys renew --days", "token issue --session", "token issue --lifetime", "logic --id"]
        commands = [""]
        for command in commands:
            text, _, subcommands = self.run_program(*command.split(), "--help").partition("Subcommands:")
            commands += [f"{command} {name}" for name in re.findall(r"^  ([a-z-]+)", subcommands, re.M)]
            options += [f"{command} {name}" for name in re.findall(r"(--[a-z-]+) U?INT", text)]
        self.assertIn(" loadgen --first-session-id", options)
        for option in options:
            for value in ("0x1", 2**64):
                self.assertIn("decimal integer", self.run_program(*option.split(), value, expected_statuses=(2,)))

    def test_unwritable_streams_give_the_documented_exit_statuses(self) -> None:
        for target in ("/dev/full", "&-"):
            for command in ("token issue", "client-settings", "keys list", "keys --help", "dashboard"):
                result = self.run_with_redirection(command, f">{target}")
                self.assertEqual(result.returncode, 1, command)
                self.assertIn("cannot write to standard output", result.stderr)
            self.assertEqual(self.run_with_redirection("logic --id 9", f"2>{target}").returncode, 2)

    def test_a_first_tick_that_edges_cannot_accept_is_invalid(self) -> None:
        self.config_path.write_text(f"first_tick = {2**36 - 60}\n{self.config_path.read_text()}")
        self.assertIn("first_tick", self.run_command("config", "validate", expected_statuses=(2,)))

    def test_commands_about_all_edges_fail_for_an_unlisted_one(self) -> None:
        self.start_cluster([1])
        with open(self.config_path, "a") as file:
            file.write(f'[[edge]]\nsite_id = "a2"\nlatitude = 0\nlongitude = 0\naddress = "{self.host}:12200"\n'
                       f'admin_address = "{self.host}:13200"\n')
        self.start_node("a2")
        wait_until(lambda: len(self.get_leader_status()["sites"]) == 3)
        self.write_config([1])
        error = '"a2" is in the site directory'
        for command in ("status", "status --site a", "keys rotate", "keys reload", "keys renew", "migrations pause",
                        "migrations resume", "drain a --all-servers", "drain a --all-servers --cancel"):
            self.assertIn(error, self.run_command(*command.split(), expected_statuses=(1,)))
        self.assertNotIn(error, self.run_command("status", "--site", "b", expected_statuses=(0, 1)))
        old_key_id, _, new_key_id, _ = self.run_command("keys", "list").split()
        self.run_command("keys", "activate", new_key_id, "--force")
        retire = ("keys", "retire", old_key_id)
        self.assertIn(error, self.run_command(*retire, "--token-lifetime", 0, expected_statuses=(2,)))
        self.assertIn(error, self.run_command(*retire, "--force", expected_statuses=(1,)))

    def test_commands_about_all_nodes_fail_for_an_unlisted_member(self) -> None:
        self.start_cluster()
        self.kill_processes(3)
        self.write_config([1, 2])
        self.get_leader_status()
        for command in ("status", "keys reload"):
            self.assertIn("node 3 is a member", self.run_command(*command.split(), expected_statuses=(1,)))


if __name__ == "__main__":
    unittest.main()
