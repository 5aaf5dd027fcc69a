"""The expiry and renewal of certificates."""

import os
import re
import shutil
import signal
import subprocess
import time
import unittest

from cluster_fixture import wait_until
from process_fixture import NodeName, ProcessFixture

DAY_S = 86_400


class CertificateTest(ProcessFixture):
    def setUp(self) -> None:
        super().setUp()
        self.keys_directory = self.cluster_directory / "keys"

    def get_remaining_days(self, name: NodeName) -> int:
        metrics = self.get_metrics(name)
        [expiry_s] = re.findall(r"^twinrender_certificate_expiry_timestamp_seconds (\d+)$", metrics, re.M)
        return round((int(expiry_s) - time.time()) / DAY_S)

    def verify_strictly(self, *options: str) -> None:
        for role, purpose in (("logic", "sslserver"), ("logic", "sslclient"), ("edge", "sslclient")):
            subprocess.run(["openssl", "verify", "-x509_strict", "-purpose", purpose, "-CAfile", "authority.pem",
                            *options, f"{role}.pem"], cwd=self.keys_directory, check=True)

    def test_a_running_cluster_warns_of_its_expiry_and_is_renewed(self) -> None:
        self.start_cluster([1])
        self.verify_strictly()
        players = self.start_players()
        self.run_command("keys", "renew", "--days", 20)
        names: list[NodeName] = [1, "a", "b"]
        for name in names:
            self.assertIn("keys renew", self.wait_for_condition(name, "certificate_expiring"))
            self.assertEqual(self.get_remaining_days(name), 20)

        offline_path = shutil.move(self.keys_directory / "authority.key", self.directory)
        self.assertIn("authority.key", self.run_command("keys", "renew", expected_statuses=(2,)))
        self.run_command("keys", "renew", "--authority-key", offline_path)
        self.verify_strictly()
        for name in names:
            self.assertEqual((self.get_remaining_days(name), self.list_load_independent_conditions(name)), (3650, []))
        self.kill_processes("a")
        self.start_node("a")
        self.wait_until_ready("a")
        self.wait_for_service(players)

    def test_renewal_names_the_nodes_that_need_a_copy(self) -> None:
        self.start_cluster([1])
        node_directory = self.cluster_directory
        self.config_path = shutil.copytree(node_directory, self.directory / "operator",
                                           ignore=shutil.ignore_patterns("data")) / "cluster.toml"
        output = self.run_command("keys", "renew", "--days", 4000, expected_statuses=(1,))
        self.assertEqual(output.count("has a certificate that expires at"), 3)
        for path in self.config_path.parent.glob("keys/*.pem"):
            shutil.copy(path, self.keys_directory)
        self.processes[1].send_signal(signal.SIGHUP)
        wait_until(lambda: self.get_remaining_days(1) == 4000)
        self.run_command("keys", "reload")
        self.assertEqual(self.get_remaining_days("a"), 4000)

    def test_renewed_certificates_are_valid_for_a_clock_that_is_behind(self) -> None:
        self.start_cluster([1])
        self.run_command("keys", "renew")
        self.verify_strictly("-attime", str(int(time.time()) - 3 * DAY_S))

    def test_a_node_refuses_to_reload_a_certificate_outside_its_validity_period(self) -> None:
        self.start_cluster([1])
        subprocess.run(["openssl", "pkey", "-in", "edge.key", "-pubout", "-out", "edge.pub"],
                       cwd=self.keys_directory, check=True)
        subprocess.run(["openssl", "x509", "-new", "-subj", "/CN=edge", "-force_pubkey", "edge.pub", "-days", "-1",
                        "-CA", "authority.pem", "-CAkey", "authority.key", "-out", "edge.pem"],
                       cwd=self.keys_directory, check=True)
        self.assertIn("certificate has expired", self.run_command("keys", "reload", expected_statuses=(1,)))
        self.assertEqual(self.get_remaining_days("a"), 3650)
        self.kill_processes("a", "b")
        for site_id in self.site_ids:
            self.start_node(site_id)
            self.get_node_status(site_id)
        self.run_command("keys", "rotate")

    def test_renewal_refuses_a_clock_that_is_far_behind(self) -> None:
        self.write_config([1])
        self.run_command("keys", "generate")
        os.utime(self.keys_directory, (0, time.time() + 3 * DAY_S))
        self.assertIn("clock is behind", self.run_command("keys", "renew", "--days", 2, expected_statuses=(2,)))

    def test_wrong_files_change_neither_the_keys_nor_a_running_node(self) -> None:
        self.start_cluster([1])
        other_directory = self.directory / "other"
        self.run_program("keys", "generate", "--output", other_directory)
        contents = {path: path.read_bytes() for path in self.keys_directory.iterdir()}
        self.assertIn("did not sign it", self.run_command(
            "keys", "renew", "--authority-key", other_directory / "authority.key", expected_statuses=(2,)))
        self.assertEqual({path: path.read_bytes() for path in self.keys_directory.iterdir()}, contents)
        shutil.copy(other_directory / "authority.pem", self.keys_directory)
        self.assertIn("logic.pem was not issued by", self.run_command("keys", "reload", expected_statuses=(1,)))
        self.wait_for_service(self.start_players())


if __name__ == "__main__":
    unittest.main()
