"""A node's signals, log and descriptors under faults of its host."""

import contextlib
import os
import re
import signal
import socket
import subprocess
import unittest
from pathlib import Path

from cluster_fixture import PROGRAM, TIMEOUT_S, wait_until
from process_fixture import NodeName, ProcessFixture


class NodeProcessTest(ProcessFixture):
    def setUp(self) -> None:
        super().setUp()
        self.site_ids = ["a"]
        self.write_scenario(self.site_ids)
        self.write_config([1])
        self.run_command("keys", "generate")

    def start_custom_node(self, name: NodeName, command: list[str], log_descriptor: int) -> subprocess.Popen[bytes]:
        process = subprocess.Popen([*command, "--config", str(self.config_path)], stderr=log_descriptor)
        self.processes[name] = self.enterContext(process)
        self.addCleanup(process.kill)
        return process

    def create_full_pipe(self) -> int:
        reader, writer = os.pipe2(os.O_NONBLOCK)
        self.addCleanup(os.close, reader)
        self.addCleanup(os.close, writer)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(writer, bytes(4096))
        os.set_blocking(writer, True)
        return writer

    def test_a_stalled_log_reader_costs_only_lines(self) -> None:
        pipe = self.create_full_pipe()
        logic = self.start_custom_node(1, [PROGRAM, "logic", "--id", "1", "--bootstrap"], pipe)
        edge = self.start_custom_node("a", [PROGRAM, "edge", "--site", "a"], pipe)
        self.wait_until_ready(1, "a")
        players = self.start_players()
        wait_until(lambda: re.search(r'attempts_total\{kind="join",outcome="completed"', self.get_metrics("a")))
        self.kill_processes(players)
        (self.cluster_directory / "keys/token_keys.toml").write_text(f'[[key]]\nid = 5\nsecret = "{"ab" * 32}"\n')
        edge.send_signal(signal.SIGHUP)
        wait_until(lambda: self.get_node_status("a")["token_key_ids"] == [5])
        # Its ports are in use.
        self.assertEqual(self.start_custom_node(2, [PROGRAM, "logic", "--id", "1"], pipe).wait(TIMEOUT_S), 1)
        for process in (edge, logic):
            process.terminate()
            self.assertEqual(process.wait(TIMEOUT_S), 0)

    def test_a_reload_signal_during_the_start_ends_no_node(self) -> None:
        nodes: dict[NodeName, list[str]] = {1: ["--bootstrap"], "a": []}
        for name, options in nodes.items():
            process = self.start_node(name, *options)
            # A second thread shows that the dynamic loader has finished.
            while process.poll() is None and '"started"' not in self.get_log_path(name).read_text():
                if len(os.listdir(f"/proc/{process.pid}/task")) > 1:
                    process.send_signal(signal.SIGHUP)
            self.assertIsNone(process.poll())
            self.wait_until_ready(name)

    def test_a_second_signal_ends_a_node_with_a_blocked_disk(self) -> None:
        logic = self.start_node(1, "--bootstrap")
        self.wait_until_ready(1)
        self.get_sync_block_path(1).touch()
        self.wait_for_condition(1, "disk_blocked")

        def try_terminate() -> bool:
            logic.terminate()
            return logic.poll() is not None

        wait_until(try_terminate)
        self.assertEqual(logic.returncode, 0)

    def test_a_late_cancellation_of_a_drain_does_not_fail_the_edge(self) -> None:
        self.start_cluster([1])
        # Without a quorum, the edge waits for its deregistration until the timeout.
        self.kill_processes(1)
        edge = self.processes["a"]
        edge.terminate()
        wait_until(lambda: '"drain_started"' in self.get_log_path("a").read_text())
        self.run_command("drain", "a", "--cancel", expected_statuses=(1, 2))
        self.assertEqual(edge.wait(TIMEOUT_S), 0)

    def test_a_removed_edge_is_not_ready(self) -> None:
        self.site_ids = ["a", "b"]
        self.start_cluster([1])
        self.run_command("drain", "b")
        self.run_command("site", "remove", "b")
        self.wait_for_condition("b", "site_removed")
        self.assertFalse(self.is_ready("b"))

    def test_idle_connections_leave_descriptors_for_files_and_edges(self) -> None:
        descriptor_count_max = 256
        command = ["prlimit", f"--nofile={descriptor_count_max}", PROGRAM, "logic", "--id", "1", "--bootstrap"]
        logic = self.start_custom_node(1, command, subprocess.DEVNULL)
        self.wait_until_ready(1)
        for _ in range(2 * descriptor_count_max):
            self.enterContext(socket.create_connection((self.host, self.get_port(1))))
            self.assertLess(len(list(Path(f"/proc/{logic.pid}/fd").iterdir())), descriptor_count_max / 2)
        self.start_node("a")
        self.wait_until_ready("a")

    def test_an_edge_stops_cleanly_during_a_long_renderer_load(self) -> None:
        edge = self.start_node("a", TEST_LOAD_MS="600000")

        def is_loading() -> bool:
            with contextlib.suppress(OSError):
                return any(path.read_text() == "renderer\n" for path in Path(f"/proc/{edge.pid}/task").glob("*/comm"))
            return False

        wait_until(is_loading)
        edge.terminate()
        self.assertEqual(edge.wait(TIMEOUT_S), 0)


if __name__ == "__main__":
    unittest.main()
