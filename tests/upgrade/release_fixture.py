"""A cluster whose nodes change between this release and the next."""

import json
import os
import signal
import subprocess
from typing import Any
from unittest import mock

import process_fixture
from cluster_fixture import TIMEOUT_S
from process_fixture import NodeName, ProcessFixture

NEXT_PROGRAM = os.environ["TWINRENDER_NEXT_PROGRAM"]
LOGIC_IDS = (1, 2, 3, 4)


class ReleaseFixture(ProcessFixture):
    def restart_nodes(self, program: str, *names: NodeName) -> None:
        for name in names:
            if isinstance(name, str):
                self.run_command("drain", name, "--timeout", TIMEOUT_S)
            self.restart_node(program, name)
            self.wait_until_ready(*LOGIC_IDS, *self.site_ids)

    def restart_node(self, program: str, name: NodeName) -> None:
        self.processes[name].terminate()
        self.processes[name].wait(TIMEOUT_S)
        with mock.patch.object(process_fixture, "NODE_PROGRAM", program):
            self.start_node(name)

    def start_recorded_players(self) -> subprocess.Popen[bytes]:
        players = self.start_process("load", "loadgen", "--config", self.config_path, "--scenario", self.scenario_path,
                                     "--output", self.directory / "load", "--name", "load", "--threads", 1, "--history")
        self.wait_for_players("a")
        return players

    def expect_clean_history(self, players: subprocess.Popen[bytes]) -> None:
        """Stops the players first."""
        players.send_signal(signal.SIGINT)
        players.wait(TIMEOUT_S)
        report = self.check_history()
        # A busy machine can turn a handover into a recovery. benchmarks/rolling_upgrade.py measures the freezes.
        self.assertGreaterEqual(report["handover_count"] + report["recovery_count"], 3)
        # The interrupt leaves the last inputs pending. Inputs apply in order, and did so after the activation.
        for violation in report["violations"].get("inputs", {}).get("examples", []):
            self.assertIn("was never acknowledged", violation)
        for name in ("ungated_switch_count", "rolled_back_session_count", "resumed_session_count"):
            self.assertEqual(report[name], 0, name)

    def check_history(self) -> Any:
        history_directory = self.directory / "load/history"
        (history_directory / "faults.csv").write_text("action,target,start_us,end_us\n")
        (history_directory / "site_load.csv").write_text("site_id,time_us,peak_instance_count,utilization\n")
        return json.loads(self.run_program("check", history_directory.parent, "--scenario", self.scenario_path,
                                           "--json", expected_statuses=(0, 1)))
