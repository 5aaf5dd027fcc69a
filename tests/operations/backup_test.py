"""The commands backup and restore, and the restore of a cold copy, while the edges keep running."""

import os
import re
import shutil
import signal
import threading
import unittest
import urllib.request
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from cluster_fixture import TIMEOUT_S, open_url, wait_until
from process_fixture import ADMIN_PORT_OFFSET, ProcessFixture


class BackupTest(ProcessFixture):
    def setUp(self) -> None:
        super().setUp()
        self.backup_path = self.directory / "world.backup"

    def wait_for_sessions(self, session_count: int) -> None:
        wait_until(lambda: self.get_leader_status()["statistics"]["session_count"] == session_count)

    def wait_for_restore_start(self) -> None:
        wait_until(lambda: any("restore_started" in path.read_text() for path in self.directory.glob("?.log")))

    def start_proxy(self, before_request: Callable[[str], object], backup_size_min: int = 0) -> Path:
        """Returns a configuration file with a proxy for node 1, which pads a backup to backup_size_min bytes.

        before_request receives the path of each request, and drops the request by returning True.
        """
        admin_address = f"{self.host}:{self.get_port(1) + ADMIN_PORT_OFFSET}"

        class ForwardingHandler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if before_request(self.path):
                    return
                reply = open_url(urllib.request.Request(f"http://{admin_address}{self.path}", body or None,
                                                        dict(self.headers), method=self.command))
                self.send_response_only(200)
                self.end_headers()
                self.wfile.write(reply.ljust(backup_size_min) if self.path == "/backup" else reply)

            do_POST = do_GET

        proxy = self.enterContext(HTTPServer((self.host, 0), ForwardingHandler))
        threading.Thread(target=proxy.serve_forever).start()
        self.addCleanup(proxy.shutdown)
        config_path = self.config_path.with_name("proxy.toml")
        config_path.write_text(self.config_path.read_text().replace(admin_address, f"{self.host}:{proxy.server_port}"))
        return config_path

    def run_restore_through_proxy(self, before_request: Callable[[str], object], expected_status: int = 1) -> str:
        return self.run_program("restore", self.backup_path, "--config", self.start_proxy(before_request),
                                expected_statuses=(expected_status,))

    def test_a_corrupt_backup_fails_and_replaces_no_file(self) -> None:
        self.start_cluster([1])
        self.run_command("backup", self.backup_path)
        contents = self.backup_path.read_bytes()
        config_path = self.start_proxy(lambda _: False, len(contents) + 100_000)
        output = self.run_program("backup", self.backup_path, "--force", "--config", config_path,
                                  expected_statuses=(2,))
        self.assertIn("truncated or corrupt", output)
        self.assertEqual(list(self.directory.glob("world.backup.*")), [])
        self.assertEqual(self.backup_path.read_bytes(), contents)

    def test_a_restore_asks_no_other_node_while_the_leader_stays(self) -> None:
        """A node that does not answer would delay each round by its timeout."""
        self.start_cluster([1])
        self.run_command("backup", self.backup_path)
        paths: list[str] = []

        class SilentHandler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                paths.append(self.path)

        server = self.enterContext(HTTPServer((self.host, 0), SilentHandler))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        self.write_config([1, 2])
        self.config_path.write_text(self.config_path.read_text().replace(
            f"{self.host}:{self.get_port(2) + ADMIN_PORT_OFFSET}", f"{self.host}:{server.server_port}"))
        self.run_command("restore", self.backup_path)
        # The checks, the restore, and the saving and the release of the replaced world each look for the leader once.
        self.assertLessEqual(len(paths), 4, paths)

    def test_a_restore_replaces_the_world_and_can_be_undone(self) -> None:
        self.start_cluster()
        first_players = self.start_players()
        self.wait_for_sessions(2)
        self.assertIn("2 sessions", self.run_command("backup", self.backup_path))
        self.assertEqual(self.backup_path.stat().st_mode & 0o777, 0o600)
        second_players = self.start_players()
        self.wait_for_sessions(4)
        self.kill_processes(first_players, second_players)

        output = self.run_command("restore", self.backup_path)
        restore_tick = self.get_leader_status()["replica"]["last_restore_tick"]
        self.assertRegex(output, f"holds tick {restore_tick} .*\n.*restored at tick {restore_tick}\n")
        self.assertEqual(self.get_leader_status()["statistics"]["session_count"], 2)
        [saved_path] = self.directory.glob("world.backup.*")
        self.run_command("restore", saved_path)
        self.assertEqual(self.get_leader_status()["statistics"]["session_count"], 4)
        self.wait_for_service(self.start_players())

    def test_a_restore_saves_the_replaced_world_although_its_default_name_exists(self) -> None:
        self.start_cluster([1])
        self.run_command("backup", self.backup_path)
        first_tick = self.get_leader_status()["statistics"]["applied_tick"]
        for tick in range(first_tick, first_tick + 60 * int(TIMEOUT_S)):
            (self.directory / f"world.backup.replaced-{tick}").touch()
        self.run_command("restore", self.backup_path)
        [saved_path] = [path for path in self.directory.glob("world.backup.*") if path.stat().st_size > 0]
        self.assertEqual(saved_path.suffix, ".copy")

    def test_the_load_generator_resumes_rolled_back_sessions(self) -> None:
        self.start_cluster([1])
        players = self.start_players()
        self.wait_for_sessions(2)
        self.run_command("backup", self.backup_path)
        self.wait_for_service(players)
        self.run_command("restore", self.backup_path)
        self.wait_for_service(players)

    def test_a_restore_survives_the_loss_of_the_leader(self) -> None:
        self.start_cluster()
        self.run_command("backup", self.backup_path)
        restore = self.start_command("restore", self.backup_path)
        self.wait_for_restore_start()
        self.kill_processes(self.get_leader_status()["id"])
        self.assertEqual(restore.wait(TIMEOUT_S), 0)
        self.assertEqual(self.get_leader_status()["replica"]["restore_count"], 1)
        self.wait_for_service(self.start_players())

    def test_a_restore_survives_unanswered_requests(self) -> None:
        self.start_cluster([1])
        self.run_command("backup", self.backup_path)
        drops = iter([True] * 3)
        output = self.run_restore_through_proxy(lambda path: path == "/restore/continue" and next(drops, False), 0)
        self.assertEqual(list(drops), [])
        self.assertIn("is restored at tick", output)

    def test_a_backup_of_a_drill_counts_as_that_of_another_cluster(self) -> None:
        self.start_cluster([1])
        players = self.start_players()
        self.wait_for_sessions(2)
        self.kill_processes(players)
        self.take_cold_copy(1)
        live_path, self.config_path = self.config_path, self.cluster_directory / "drill.toml"
        self.config_path.write_text(
            live_path.read_text().replace("data/", "copy/").replace(":120", ":140").replace(":130", ":150"))
        self.recover_cluster("--accept-data-loss")
        self.start_process("drill", "logic", "--id", 1, "--config", self.config_path)
        self.assertIn("2 sessions", self.run_command("backup", self.backup_path))
        self.config_path = live_path
        self.assertIn("--allow-other-cluster", self.run_command("restore", self.backup_path, expected_statuses=(2,)))

    def test_an_interrupted_restore_has_an_unknown_outcome_and_loses_no_world(self) -> None:
        self.start_cluster([1])
        self.run_command("backup", self.backup_path)
        players = self.start_players()
        self.wait_for_sessions(2)
        self.kill_processes(players)
        saved_path = self.directory / "saved.backup"

        def try_interrupt_restore() -> bool:
            """Returns whether the restore's entry was sealed before the blocked disk stopped the leader."""
            start_count = self.get_log_path(1).read_text().count("restore_started")
            self.get_sync_block_path(1).touch()
            restore = self.start_process("restore", "restore", self.backup_path, "--config", self.config_path)
            wait_until(lambda: self.get_log_path(1).read_text().count("restore_started") > start_count)
            tick = self.get_statistic(1, "applied_tick")
            restore.terminate()
            self.assertEqual(restore.wait(TIMEOUT_S), -signal.SIGTERM)
            self.assertIn("outcome is unknown", self.get_log_path("restore").read_text())
            self.get_sync_block_path(1).unlink()
            wait_until(lambda: self.get_statistic(1, "applied_tick") > tick + 120)
            return bool(self.get_leader_status()["replica"]["restore_count"] == 1)

        wait_until(try_interrupt_restore)
        self.wait_for_condition(1, "replaced_world_unsaved")
        self.assertIn("2 sessions", self.run_command("backup", "--replaced", saved_path))
        self.assertEqual(self.get_leader_status()["replica"]["replaced_world_tick"], 0)

    def test_a_restore_neither_saves_nor_releases_the_replaced_world_of_another(self) -> None:
        self.start_cluster([1])
        self.run_command("backup", self.backup_path)
        # The name is valid, and that of its temporary file is too long, so the save fails after the restore.
        unwritable_path = self.directory / ("x" * 250)

        def restore_again(request_path: str) -> None:
            if request_path == "/restore/replaced" and self.get_leader_status()["replica"]["restore_count"] == 1:
                self.run_command("restore", self.backup_path, "--save", unwritable_path, expected_statuses=(1,))

        output = self.run_restore_through_proxy(restore_again)
        replica = self.get_leader_status()["replica"]
        self.assertEqual((replica["restore_count"], replica["replaced_world_tick"]), (2, replica["last_restore_tick"]))
        self.assertIn(f"restored again at tick={replica['last_restore_tick']}", output)
        [first_tick] = re.findall(r"is restored at tick (\d+)", output)
        self.assertEqual([path.suffix for path in self.directory.glob("world.backup.*")], [f".replaced-{first_tick}"])

    def test_files_are_neither_replaced_nor_restored_when_damaged(self) -> None:
        self.start_cluster([1])
        self.backup_path.write_text("notes")
        self.assertIn("exists", self.run_command("backup", self.backup_path, expected_statuses=(2,)))
        self.assertIn("no twinrender backup", self.run_command("restore", self.backup_path, expected_statuses=(2,)))
        self.assertEqual(self.backup_path.read_text(), "notes")
        self.run_command("backup", self.backup_path, "--force")
        contents = self.backup_path.read_bytes()
        self.run_command("restore", self.backup_path, "--save", self.backup_path, expected_statuses=(2,))
        self.assertEqual(self.backup_path.read_bytes(), contents)
        for damaged in (contents[:-1], contents[:-1] + bytes([contents[-1] ^ 1])):
            self.backup_path.write_bytes(damaged)
            self.assertIn("corrupt", self.run_command("restore", self.backup_path, expected_statuses=(2,)))
        self.assertEqual(self.get_leader_status()["replica"]["restore_count"], 0)
        self.assertEqual(list(self.directory.glob("world.backup?*")), [])

    def test_another_cluster_takes_a_backup_only_if_its_world_is_empty(self) -> None:
        self.start_cluster([1])
        players = self.start_players()
        self.wait_for_sessions(2)
        [old_id] = re.findall("cluster ([0-9a-f]{16})", self.run_command("backup", self.backup_path))
        self.kill_processes(1, players)
        shutil.rmtree(self.get_data_directory(1))
        self.start_node(1, "--bootstrap")
        self.wait_until_ready(1)
        new_id = f"{self.get_leader_status()['consensus']['cluster_id']:016x}"
        self.assertRegex(self.wait_for_condition("a", "foreign_feed_nodes"), f"{new_id}.*{old_id}")

        self.run_command("restore", self.backup_path)
        self.assertEqual(self.get_statistic(1, "session_count"), 2)
        self.assertRegex(self.run_command("restore", self.backup_path, expected_statuses=(2,)), f"{old_id}.*{new_id}")
        self.run_command("restore", self.backup_path, "--allow-other-cluster")
        self.wait_for_service(self.start_players())
        self.assertEqual(self.list_load_independent_conditions("a"), [])

    def test_a_backup_that_arrives_before_the_first_tick_replays_without_its_rules(self) -> None:
        self.start_cluster([1])
        players = self.start_players()
        self.wait_for_sessions(2)
        self.run_command("backup", self.backup_path)
        self.kill_processes(1, players, *self.site_ids)
        shutil.rmtree(self.get_data_directory(1))
        # The node leads for one sync before it applies its first tick.
        self.start_node(1, "--bootstrap", TEST_RULES="declared", TEST_SYNC_DELAY_MS="400")
        self.run_command("restore", self.backup_path)
        self.kill_processes(1)
        self.start_node(1, TEST_RULES="newest")
        self.wait_until_ready(1)
        self.assertEqual(self.get_statistic(1, "session_count"), 2)

    def test_edges_resynchronize_after_a_cold_copy_is_restored(self) -> None:
        def restart_tier(source_name: str, destination_name: str) -> None:
            self.kill_processes(1, 2, 3)
            shutil.rmtree(self.cluster_directory / destination_name, ignore_errors=True)
            shutil.copytree(self.cluster_directory / source_name, self.cluster_directory / destination_name)
            for node_id in (1, 2, 3):
                self.start_node(node_id)
            self.wait_until_ready(1, 2, 3)

        # This backup moves the discarded history two days ahead, so the tick cannot catch up with the edges by itself.
        self.write_config([1])
        self.config_path.write_text("first_tick = 10_000_000\n" + self.config_path.read_text())
        self.run_command("keys", "generate")
        self.start_node(1, "--bootstrap")
        self.run_command("backup", self.backup_path)
        self.kill_processes(1)
        shutil.rmtree(self.get_data_directory(1))

        self.start_cluster()
        restart_tier("data", "copy")
        self.run_command("restore", self.backup_path)
        players = self.start_players()
        self.wait_for_service(players)
        self.kill_processes(players)
        edge_tick = self.get_statistic("a", "state_tick")
        self.assertGreater(edge_tick, 10_000_000)
        restart_tier("copy", "data")
        self.wait_for_service(self.start_players())
        self.assertGreater(self.get_statistic("a", "state_tick"), edge_tick)
        self.assertEqual(self.get_leader_status()["statistics"]["session_count"], 2)

    def test_a_forced_backup_follows_links_and_refuses_special_files(self) -> None:
        self.start_cluster([1])
        link_path, inner_link_path, fifo_path = (self.directory / name for name in ("link", "cluster/link", "fifo"))
        link_path.symlink_to(inner_link_path)
        inner_link_path.symlink_to(f"../{self.backup_path.name}")
        for old_contents in (b"", b"old"):
            if old_contents:
                self.backup_path.write_bytes(old_contents)
            output = self.run_command("backup", link_path, "--force")
            self.assertTrue(link_path.is_symlink() and inner_link_path.is_symlink())
            self.assertIn(f" {self.backup_path.stat().st_size} bytes", output)
        os.mkfifo(fifo_path)
        for path in (fifo_path, self.cluster_directory):
            self.assertIn("not a regular file", self.run_command("backup", path, "--force", expected_statuses=(2,)))
        self.assertTrue(fifo_path.is_fifo())
        inner_link_path.unlink()
        inner_link_path.symlink_to(link_path)
        self.run_command("backup", link_path, "--force", expected_statuses=(1,))


if __name__ == "__main__":
    unittest.main()
