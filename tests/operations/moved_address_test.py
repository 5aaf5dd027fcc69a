"""The command recover beside directories whose nodes have addresses of another machine or network namespace."""

import os
import subprocess
import sys
import unittest
from pathlib import Path

from process_fixture import ProcessFixture

sys.path.append(str(Path(__file__).parents[1] / "audit"))
from network import enter_namespaces, exit_without_namespaces, run_tool  # noqa: E402


class MovedAddressTest(ProcessFixture):
    def setUp(self) -> None:
        super().setUp()
        self.host = "192.0.2.1"
        run_tool(f"ip address add {self.host}/32 dev lo")
        self.start_cluster([1])
        self.kill_processes(1)

    def test_a_directory_is_not_intact_after_its_address_has_moved(self) -> None:
        self.assertNotIn("MAY BE LOST", self.run_command("recover", expected_statuses=(2,)))
        # Hosts with floating addresses usually allow any bind.
        Path("/proc/sys/net/ipv4/ip_nonlocal_bind").write_text("1")
        run_tool(f"ip address delete {self.host}/32 dev lo")
        self.assertRegex(self.run_command("recover", "--confirm", expected_statuses=(2,)),
                         r"(?s)node 1 at .*recover --serve 1.*MAY BE LOST")

    def test_a_directory_of_another_network_namespace_is_intact(self) -> None:
        plan = subprocess.run(["unshare", "--net", os.environ["TWINRENDER_PROGRAM"], "recover", "--confirm",
                               "--config", self.config_path], check=True, capture_output=True, text=True).stdout
        self.assertIn("The logs show no loss", plan)


if __name__ == "__main__":
    exit_without_namespaces()
    enter_namespaces()
    unittest.main()
