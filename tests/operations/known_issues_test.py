"""Expected failures of the operator's procedures, for rows of docs/known-issues.md."""

import contextlib
import json
import re
import shutil
import signal
import subprocess
import time
import unittest
import urllib.error
from pathlib import Path

from cluster_fixture import open_url, wait_until
from known_issue import expect_known_failure
from process_fixture import ADMIN_PORT_OFFSET, NodeName, ProcessFixture

# An edge that does not connect never does, so a slow machine cannot turn these failures into passes.
CONNECTION_TIMEOUT_S = 4


class KnownIssuesTest(ProcessFixture):
    def start_single_voter(self) -> None:
        self.site_ids = []
        self.start_cluster([1])

    def start_fleet_edge(self) -> subprocess.Popen[bytes]:
        """Starts the edge a, which has no table."""
        self.site_ids = ["a"]
        port = self.get_port("a")
        return self.start_process("a", "edge", "--config", self.config_path, "--site=a", "--latitude=0",
                                  "--longitude=0", f"--address={self.host}:{port}",
                                  f"--admin-address={self.host}:{port + ADMIN_PORT_OFFSET}")

    def probe_readiness(self, name: NodeName) -> bool:
        with contextlib.suppress(urllib.error.URLError, ConnectionError):
            open_url(f"http://{self.host}:{self.get_port(name) + ADMIN_PORT_OFFSET}/readyz")
            return True
        return False

    def expect_edge_to_connect(self) -> None:
        deadline = time.monotonic() + CONNECTION_TIMEOUT_S
        wait_until(lambda: self.probe_readiness("a") or time.monotonic() > deadline)
        is_ready = self.probe_readiness("a")
        with expect_known_failure():
            self.assertTrue(is_ready)

    def test_known_issue_status_fails_once_a_fleet_has_no_edge(self) -> None:
        self.start_single_voter()
        edge = self.start_fleet_edge()
        self.wait_until_ready("a")
        edge.terminate()
        wait_until(lambda: edge.poll() is not None)
        wait_until(lambda: not json.loads(self.run_command("status", "--json", expected_statuses=(0, 1)))["edges"])
        with expect_known_failure():
            # On a loaded machine, a single call may also fail for the logic node.
            for _ in range(20):
                self.run_command("status", expected_statuses=(1,))
                time.sleep(0.5)

    def test_known_issue_edges_accept_a_restored_backup_from_before_a_recovery(self) -> None:
        self.site_ids = ["a"]
        self.start_cluster([1])
        backup_path = self.directory / "world.backup"
        self.run_command("backup", backup_path)
        self.kill_processes(1)
        self.recover_cluster("--confirm")
        self.start_ready_nodes(1)
        cluster_id = self.get_node_status(1)["consensus"]["cluster_id"]
        wait_until(lambda: self.get_node_status("a")["cluster_id"] == cluster_id)

        self.kill_processes(1)
        wait_until(lambda: not self.probe_readiness("a"))
        shutil.rmtree(self.get_data_directory(1))
        self.cluster_id_line = ""
        self.write_config([1])
        self.start_node(1, "--bootstrap")
        self.wait_until_ready(1)
        self.run_command("restore", backup_path)
        self.expect_edge_to_connect()
        self.kill_processes("a")
        self.start_ready_nodes("a")

    def test_known_issue_edges_find_a_cluster_that_a_removed_voter_continues(self) -> None:
        self.site_ids = []
        self.start_cluster([1, 2])
        self.site_ids = ["a"]
        self.write_config([1, 2])
        self.config_path.write_text(self.config_path.read_text() + "feed_node_ids = [1]\n")
        self.start_ready_nodes("a")
        self.run_on_leader("member", "remove", 2)
        self.kill_processes(2)
        # The restarted edge learns only the new membership, and its configuration still lists both nodes.
        self.kill_processes("a")
        self.start_ready_nodes("a")
        self.kill_processes(1)
        wait_until(lambda: not self.probe_readiness("a"))
        self.write_config([2])
        self.recover_cluster("--accept-data-loss")
        self.start_ready_nodes(2)
        self.expect_edge_to_connect()
        self.kill_processes("a")
        self.start_ready_nodes("a")

    def test_known_issue_fleet_edge_reads_the_renewal_of_its_expired_certificate(self) -> None:
        self.start_single_voter()
        for arguments in ("pkey -in edge.key -pubout -out edge.pub",
                          "x509 -new -subj /CN=edge -force_pubkey edge.pub -days -1 -CA authority.pem "
                          "-CAkey authority.key -out edge.pem"):
            subprocess.run(["openssl", *arguments.split()], cwd=self.cluster_directory / "keys", check=True)
        edge = self.start_fleet_edge()
        wait_until(lambda: "expired" in self.get_log_path("a").read_text())
        self.run_command("keys", "renew")
        self.expect_edge_to_connect()
        edge.send_signal(signal.SIGHUP)
        self.wait_until_ready("a")

    def test_known_issue_voter_with_only_its_snapshot_copies_the_log(self) -> None:
        self.site_ids = []
        self.start_cluster()
        self.kill_processes(3)
        self.config_path.write_text(self.config_path.read_text().replace("1_000_000", "60"))
        self.start_ready_nodes(3)
        snapshot_path = self.get_data_directory(3) / "snapshot"
        wait_until(snapshot_path.exists)
        self.kill_processes(3)
        for path in set(self.get_data_directory(3).iterdir()) - {snapshot_path}:
            if path.is_file():
                path.unlink()
        node = self.start_node(3)
        wait_until(lambda: node.poll() is not None or self.probe_readiness(3))
        with expect_known_failure():
            self.assertIsNone(node.poll())
        self.assertIn("took no part in the migration", self.get_log_path(3).read_text())

    def test_known_issue_timeline_names_the_members_that_it_has_not_asked(self) -> None:
        self.site_ids = []
        self.start_cluster([1, 77])
        self.write_config([1])
        notes = json.loads(self.run_command("timeline", "--session", 1, "--json"))["notes"]
        with expect_known_failure():
            self.assertRegex(" ".join(notes), r"node 77\b")

    def test_known_issue_numbered_systemd_drop_in_overrides_the_packaged_one(self) -> None:
        rules = (Path(__file__).parents[2] / "cmake/install.cmake").read_text()
        [rule] = re.findall(r"install\(FILES [^)]*\.service\.d[^)]*\)", rules)
        installed_name = re.findall(r"[\w-]+\.conf", rule)[-1]
        with expect_known_failure():  # systemd applies drop-ins in the order of their names.
            self.assertLess(installed_name, "10-local.conf")


if __name__ == "__main__":
    unittest.main()
