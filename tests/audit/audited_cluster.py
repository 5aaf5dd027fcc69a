"""Starts and stops the nodes of the audit game, each on its own host of a Network."""

import csv
import http.client
import json
import os
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Any

from network import Network
from recording import Recorder, Row

TIMEOUT_S = 120  # Only a hung cluster reaches it.
NODE_PORT, ADMIN_PORT, BACKEND_PORT = 7000, 8000, 7400
CLIENT_HOST, BACKEND_HOST = "clients", "backend"


def wait_until(condition: Callable[[], Any], description: str) -> Any:
    deadline_s = time.monotonic() + TIMEOUT_S
    while not (result := condition()):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"waited {TIMEOUT_S} s for {description}")
        time.sleep(0.05)
    return result


class AuditedCluster:
    """A logic node's name is n and its id, and an edge's name is its site id."""

    def __init__(self, directory: Path, program_directory: Path, voter_count: int, snapshot_interval_entry_count: int,
                 recorder: Recorder, learner_count: int = 0) -> None:
        self.snapshot_interval_entry_count = snapshot_interval_entry_count
        self.directory, self.program_directory, self.recorder = directory, program_directory, recorder
        with open(directory / "scenario/sites.csv", newline="") as file:
            self.sites = {row["site_id"]: row for row in csv.DictReader(file)}
        self.voters = [f"n{id}" for id in range(1, voter_count + 1)]
        self.learners = [f"n{voter_count + id}" for id in range(1, learner_count + 1)]
        self.logic_nodes = self.voters + self.learners
        self.edges = list(self.sites)
        self.network = Network([*self.logic_nodes, *self.edges, CLIENT_HOST, BACKEND_HOST])
        self.program_names = dict.fromkeys(self.logic_nodes + self.edges, "audit_node")
        self.rules_versions = dict.fromkeys(self.logic_nodes + self.edges, 1)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.write_config()
        self.run_command("keys", "generate", "--output", directory / "keys", has_config=False).check_returncode()
        self.headers = {"Authorization": "Bearer " + (directory / "keys/admin_secret").read_text().strip()}

    def write_config(self, first_line: str = "") -> None:
        def format_addresses(name: str, **ports: int) -> str:
            return "".join(f'{key} = "{self.network.addresses[name]}:{port}"\n' for key, port in ports.items())

        text = f'{first_line}\nkeys_directory = "keys"\n'
        for name in self.logic_nodes:
            text += (f'[[logic]]\nid = {name[1:]}\ndata_directory = "data/{name}"\n'
                     f"voter = {json.dumps(name in self.voters)}\n"
                     f"snapshot_interval_entry_count = {self.snapshot_interval_entry_count}\napply_thread_count = 3\n"
                     + format_addresses(name, address=NODE_PORT, admin_address=ADMIN_PORT,
                                        backend_address=BACKEND_PORT))
        for index, (name, site) in enumerate(self.sites.items()):
            # Learners and voters take turns as the preferred node.
            node_count = len(self.logic_nodes)
            feed_node_ids = [node_count - (index + offset) % node_count for offset in range(min(3, node_count))]
            text += (f'[[edge]]\nsite_id = "{name}"\nlatitude = {site["latitude"]}\nlongitude = {site["longitude"]}\n'
                     f"worker_count = 2\ndrain_timeout_s = 10\nmax_sessions = {self.get_max_sessions(name)}\n"
                     f"feed_node_ids = {feed_node_ids}\n"
                     + format_addresses(name, address=NODE_PORT, admin_address=ADMIN_PORT))
        (self.directory / "cluster.toml.new").write_text(text)
        (self.directory / "cluster.toml.new").replace(self.directory / "cluster.toml")

    def get_max_sessions(self, edge: str) -> int:
        """The last edge is usually full, so that it must refuse arrivals."""
        return 4 if edge == self.edges[-1] else 1000

    def get_renderer_name(self, edge: str) -> str:
        """The edges take turns with the three kinds of renderers."""
        return [str(self.program_directory / "audit_engine"), "inline", "pooled"][self.edges.index(edge) % 3]

    def start_process(self, host_name: str, log_name: str, command: Iterable[object],
                      **environment: str) -> subprocess.Popen[bytes]:
        with open(self.directory / f"logs/{log_name}.log", "ab") as log:
            return subprocess.Popen([*self.network.get_command_prefix(host_name), *map(str, command)],
                                    stdin=subprocess.PIPE, stdout=log, stderr=log, env=os.environ | environment)

    def start_node(self, name: str, *options: str) -> None:
        is_edge = name in self.edges
        command = [self.program_directory / self.program_names[name],
                   *(["edge", "--site", name] if is_edge else ["logic", "--id", name[1:]]),
                   "--config", self.directory / "cluster.toml", *options]
        self.recorder.write_row("node_start", node=name, rules_version=self.rules_versions[name])
        self.processes[name] = self.start_process(name, name, command,
                                                  AUDIT_RULES_VERSION=str(self.rules_versions[name]),
                                                  AUDIT_RENDERER=self.get_renderer_name(name) if is_edge else "")

    def stop_node(self, name: str, signal_number: int) -> None:
        process = self.processes[name]
        was_running = process.poll() is None
        process.send_signal(signal_number)
        self.recorder.write_row("node_exit", node=name, was_running=was_running, signal_number=signal_number,
                                exit_status=process.wait(TIMEOUT_S))

    def run_command(self, *arguments: object, has_config: bool = True,
                    program_name: str = "audit_node") -> subprocess.CompletedProcess[str]:
        command = [self.program_directory / program_name, *arguments,
                   *(["--config", self.directory / "cluster.toml"] if has_config else [])]
        return subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def get_status(self, name: str) -> Row:
        """Returns an empty status if the node does not answer."""
        request = urllib.request.Request(f"http://{self.network.addresses[name]}:{ADMIN_PORT}/status",
                                         headers=self.headers)
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=0.5) as response:
                return dict(json.load(response))
        except (OSError, http.client.HTTPException):
            return {}

    def wait_until_ready(self, names: Iterable[str]) -> None:
        def is_ready(name: str) -> bool:
            if (exit_status := self.processes[name].poll()) is not None:
                raise RuntimeError(f"node={name} has exited with exit_status={exit_status}")
            status = self.get_status(name)
            return bool(status and (status["statistics"] if name in self.edges else status)["is_ready"])

        for name in names:
            wait_until(partial(is_ready, name), f"node={name} to be ready")

    def list_engine_ids(self, edge: str) -> list[int]:
        return [int(id) for path in Path(f"/proc/{self.processes[edge].pid}/task").glob("*/children")
                for id in read_process_file(path).split()]


def read_process_file(path: Path) -> str:
    """Returns an empty string if the process or thread has ended."""
    try:
        return path.read_text()
    except OSError:
        return ""
