"""Starts and kills each node by itself, for faults that `cluster up` and `cluster down` cannot produce."""

import json
import os
import random
import re
import shutil
import subprocess
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Any

from cluster_fixture import SITE_SPACING_DEGREES, TIMEOUT_S, ClusterFixture, open_url, wait_until

# The variables of modified_node.cpp select its changes. Without them it equals the product.
NODE_PROGRAM = os.environ["TWINRENDER_MODIFIED_PROGRAM"]
ADMIN_PORT_OFFSET = 1000
NodeName = int | str  # A logic node's id or a site's id.


class ProcessFixture(ClusterFixture):
    def setUp(self) -> None:
        super().setUp()
        self.cluster_directory.mkdir()
        self.host = "127." + ".".join(str(random.SystemRandom().randrange(2, 255)) for _ in range(3))
        self.site_ids = ["a", "b"]
        self.processes: dict[NodeName, subprocess.Popen[bytes]] = {}
        self.load_count = 0
        self.cluster_id_line = ""
        self.write_scenario(self.site_ids)

    def get_port(self, name: NodeName) -> int:
        return 12000 + name if isinstance(name, int) else 12100 + self.site_ids.index(name)

    def write_config(self, logic_ids: Iterable[int], learner_ids: Collection[int] = ()) -> None:
        def format_addresses(name: NodeName) -> str:
            port = self.get_port(name)
            return f'address = "{self.host}:{port}"\nadmin_address = "{self.host}:{port + ADMIN_PORT_OFFSET}"\n'

        tables = [f'{self.cluster_id_line}keys_directory = "keys"\n']
        tables += [f'[[logic]]\nid = {node_id}\ndata_directory = "data/{node_id}"\n{format_addresses(node_id)}'
                   "snapshot_interval_entry_count = 1_000_000\n"  # A restart replays the whole log.
                   + ("voter = false\n" if node_id in learner_ids else "")
                   for node_id in (*logic_ids, *learner_ids)]
        tables += [f'[[edge]]\nsite_id = "{site_id}"\nlatitude = 0\nlongitude = {index * SITE_SPACING_DEGREES}\n'
                   f"{format_addresses(site_id)}" for index, site_id in enumerate(self.site_ids)]
        self.config_path.write_text("\n".join(tables))

    def start_cluster(self, logic_ids: Iterable[int] = (1, 2, 3), **environment: str) -> None:
        self.write_config(logic_ids)
        if not (self.cluster_directory / "keys").exists():
            self.run_command("keys", "generate")
        for node_id in logic_ids:
            self.start_node(node_id, "--bootstrap", **environment)
        for site_id in self.site_ids:
            self.start_node(site_id)
        self.wait_until_ready(*logic_ids, *self.site_ids)

    def start_process(self, log_name: NodeName, *arguments: object, **environment: str) -> subprocess.Popen[bytes]:
        environment["TEST_SYNC_BLOCK_PATH"] = str(self.get_sync_block_path(log_name))
        with open(self.get_log_path(log_name), "wb") as log:
            process = self.enterContext(subprocess.Popen([NODE_PROGRAM, *map(str, arguments)], stdout=log, stderr=log,
                                                         env=os.environ | environment))
        self.addCleanup(process.kill)
        self.processes[log_name] = process
        return process

    def start_node(self, name: NodeName, *options: str, **environment: str) -> subprocess.Popen[bytes]:
        identity = ("logic", "--id") if isinstance(name, int) else ("edge", "--site")
        return self.start_process(name, *identity, name, "--config", self.config_path, *options, **environment)

    def start_players(self) -> str:
        """Starts two players with new sessions. Returns the name of their process."""
        self.load_count += 1
        name = f"load-{self.load_count}"
        self.start_process(name, "loadgen", "--config", self.config_path, "--scenario", self.scenario_path,
                           "--output", self.directory / name, "--name", name, "--threads", 1)
        return name

    def kill_processes(self, *names: NodeName) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait(TIMEOUT_S)

    def take_cold_copy(self, *node_ids: int) -> None:
        # A new node writes this file in the background.
        wait_until(lambda: all((self.get_data_directory(node_id) / "node-identity").exists() for node_id in node_ids))
        self.kill_processes(*node_ids)
        shutil.copytree(self.cluster_directory / "data", self.cluster_directory / "copy")
        self.start_ready_nodes(*node_ids)

    def restore_cold_copy(self, *node_ids: int) -> None:
        for node_id in node_ids:
            shutil.rmtree(self.get_data_directory(node_id))
            (self.cluster_directory / "copy" / str(node_id)).rename(self.get_data_directory(node_id))

    def recover_cluster(self, *options: object) -> str:
        """Runs `recover` and puts the new id into the configuration. Returns the output."""
        output = self.run_command("recover", *options)
        [line] = re.findall('^cluster_id = ".*"\n', output, re.M)
        self.config_path.write_text(line + self.config_path.read_text().removeprefix(self.cluster_id_line))
        self.cluster_id_line = line
        return output

    def start_ready_nodes(self, *names: NodeName) -> None:
        for name in names:
            self.start_node(name)
        self.wait_until_ready(*names)

    def list_member_ids(self, node_id: int) -> list[int]:
        return [member["id"] for member in self.get_node_status(node_id)["members"]]

    def get_data_directory(self, node_id: int) -> Path:
        return self.cluster_directory / "data" / str(node_id)

    def list_load_independent_conditions(self, name: NodeName) -> list[str]:
        """Omits the slow_ codes, which an edge rightly reports when the machine loses CPU time."""
        codes = [condition["code"] for condition in self.get_node_status(name)["conditions"]]
        return [code for code in codes if not code.startswith("slow_")]

    def get_record_path(self, node_id: int) -> Path:
        """Returns the position record of a running single voter."""
        cluster_id = self.get_node_status(node_id)["consensus"]["cluster_id"]
        [path] = Path(f"/dev/shm/twinrender-positions-{os.geteuid()}").glob(f"{cluster_id:016x}-*-{node_id}")
        return path

    def get_sync_block_path(self, name: NodeName) -> Path:
        """The node's fdatasync blocks while this file exists."""
        return self.directory / f"{name}.block"

    def get_log_path(self, name: NodeName) -> Path:
        return self.directory / f"{name}.log"

    def get_node_status(self, name: NodeName) -> Any:
        return wait_until(lambda: self.get_statuses("logic" if isinstance(name, int) else "edges").get(name))

    def get_statistic(self, name: NodeName, key: str) -> Any:
        return self.get_node_status(name)["statistics"][key]

    def get_metrics(self, name: NodeName) -> str:
        return open_url(f"http://{self.host}:{self.get_port(name) + ADMIN_PORT_OFFSET}/metrics").decode()

    def is_ready(self, name: NodeName) -> bool:
        status = self.get_node_status(name)
        return bool(status["is_ready"] if isinstance(name, int) else status["statistics"]["is_ready"])

    def wait_until_ready(self, *names: NodeName) -> None:
        wait_until(lambda: all(self.is_ready(name) for name in names))

    def wait_for_condition(self, name: NodeName, code: str) -> str:
        """Waits until the status, its table, the metrics and the log show the condition. Returns its message."""
        message = str(wait_until(lambda: next(
            (each["message"] for each in self.get_node_status(name)["conditions"] if each["code"] == code), None)))
        wait_until(lambda: code in self.run_command("status", expected_statuses=(0, 1)))
        wait_until(lambda: f'twinrender_condition{{code="{code}"}} 1\n' in self.get_metrics(name))
        wait_until(lambda: f'"code":"{code}"' in self.get_log_path(name).read_text())
        return message

    def wait_for_service(self, load_name: str) -> None:
        """Waits until those players display new frames, and the log applies new inputs."""
        def count_frames() -> int:
            lines = [line for line in self.get_log_path(load_name).read_text().split("\n")[:-1] if line.startswith("{")]
            return int(json.loads(lines[-1])["frames_displayed"]) if lines else 0

        def count_inputs() -> int:
            return int(self.get_leader_status()["statistics"]["applied_input_count"])

        # One progress line may cover the time before this call.
        for _ in range(2):
            frame_count, input_count = count_frames(), count_inputs()
            wait_until(lambda: count_frames() > frame_count and count_inputs() != input_count)
