"""Numbers, output streams and exit statuses of the commands."""

import re
import signal
import struct
import subprocess
import time
import unittest

from cluster_fixture import PROGRAM, TIMEOUT_S, request_api, wait_until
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
            self.assertRegex(self.run_command(*command.split(), "010", expected_statuses=(2,)), r"id=10\b")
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

    def test_commands_about_all_edges_fail_for_an_unlisted_one_that_they_cannot_command(self) -> None:
        self.start_cluster([1])
        with open(self.config_path, "a") as file:
            file.write(f'[[edge]]\nsite_id = "a2"\nlatitude = 0\nlongitude = 0\naddress = "{self.host}:12200"\n'
                       f'admin_address = "{self.host}:13200"\n')
        secret_path = self.cluster_directory / "keys/admin_secret"
        secret = secret_path.read_text()
        secret_path.write_text(f"other{secret}")
        self.start_node("a2")
        wait_until(lambda: '"event":"started"' in self.get_log_path("a2").read_text())
        secret_path.write_text(secret)
        self.write_config([1])
        error = f"{self.host}:13200 refused /status"
        wait_until(lambda: error in self.run_command("status", expected_statuses=(0, 1)))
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

    def test_a_zero_padded_address_is_invalid(self) -> None:
        self.config_path.write_text(self.config_path.read_text().replace(f"{self.host}:12100", "127.0.0.010:12100"))
        for command in ("config validate", "client-settings"):
            self.assertIn("leading zeros", self.run_command(*command.split(), expected_statuses=(2,)))

    def test_a_node_with_an_unknown_own_host_name_exits_with_1(self) -> None:
        text = self.config_path.read_text()
        for command, ports in (("logic --id 1 --bootstrap", (12001, 13001)), ("edge --site a", (12100, 13100))):
            for port in ports:
                # A name with an empty label is unknown without a query to a name server.
                self.config_path.write_text(text.replace(f"{self.host}:{port}", f"node..invalid:{port}"))
                self.assertIn("cannot resolve", self.run_command(*command.split(), expected_statuses=(1,)))

    def test_mixed_video_settings_are_invalid(self) -> None:
        text = self.config_path.read_text()
        for line in ("frame_scale = 2", 'codec = "lz4"'):
            self.config_path.write_text(text + line)
            for command in ("config validate", "client-settings"):
                self.assertIn("a client has one", self.run_command(*command.split(), expected_statuses=(2,)))

    def test_dashboard_counts_the_last_recoveries_of_a_failed_edge(self) -> None:
        self.start_cluster([1])
        self.wait_for_service(self.start_players())
        self.wait_for_players("a")
        dashboard, url = self.start_dashboard()
        wait_until(lambda: len(request_api(url, "api/cluster").get("history", [])) > 1)
        # The stop puts the recoveries and the second failure between two queries.
        dashboard.send_signal(signal.SIGSTOP)
        stop_unix_s = time.time()
        self.kill_processes("a")
        wait_until(lambda: sum(self.get_node_status("b")["recovery_counts"].values()) >= 2)
        self.kill_processes("b")
        dashboard.send_signal(signal.SIGCONT)
        wait_until(lambda: all(site["state"] == "unreachable" for site in request_api(url, "api/cluster")["sites"]))
        samples = [sample for sample in request_api(url, "api/cluster")["history"] if sample["unix_s"] > stop_unix_s]
        self.assertGreaterEqual(sum(sum(sample["recovery_counts"].values()) for sample in samples), 2)


if __name__ == "__main__":
    unittest.main()
