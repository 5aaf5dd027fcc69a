#!/usr/bin/env python3
"""Grows a large world under the load of `twinrender benchmark logic`, and operates on it, on this machine.

For each phase it prints the duration, and for each voter and learner the longest event of its main thread in CPU time.
Each node has one apply thread, so that this includes all work of a tick.
The skipped ticks and commit latencies are in wall-clock time. Exits with 1 after an election, an event of over 16 ms
outside a restore, or a catch-up of over 60 s.
"""

import argparse
import json
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

EVENT_LIMIT_S = 0.016
CATCH_UP_LIMIT_S = 60
TIMEOUT_S = 600
PLAYERS_PER_LOAD = 40_000
PLAYERS_PER_SERVER = 56
ADDED_NODE_PORT = 16_000
CORE_NAMES = {f"cpu{core}" for core in os.sched_getaffinity(0)}
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))

Histogram = dict[float, int]


@dataclass
class Sample:
    time_s: float
    stolen_ticks: int
    total_ticks: int
    status: Any
    event_times: dict[int, Histogram]
    commit_latencies: dict[int, Histogram]


def parse_histogram(metrics: str, name: str) -> Histogram:
    """Returns the cumulative count of each bucket."""
    rows = re.findall(rf'^twinrender_logic_{name}_bucket{{le="(.+)"}} (\d+)$', metrics, re.MULTILINE)
    return {float(bound): int(count) for bound, count in rows}


def find_upper_bound(before: Histogram, after: Histogram) -> float:
    """Returns the least bucket bound that covers all observations between the two samples."""
    counts = {bound: count - before[bound] for bound, count in after.items()}
    return min(bound for bound, count in counts.items() if count == counts[float("inf")])


class LargeWorld:
    def __init__(self, options: argparse.Namespace, directory: Path, cleanup: ExitStack) -> None:
        self.options = options
        self.directory = directory
        self.cleanup = cleanup
        self.has_failed = False
        self.peak_disk_size = 0
        node_count = options.voters + options.learners
        self.benchmark = self.start_process(
            "benchmark", "logic", "--load", options.load, "--entities", options.entities, "--voters", options.voters,
            "--learners", options.learners, "--players-per-server", PLAYERS_PER_SERVER,
            "--extent-cm", round(50 * math.sqrt(options.entities / options.density)),
            "--apply-threads", 1, "--duration", 5 * TIMEOUT_S, "--data-directory", directory)
        self.config_path: Path = self.wait_until(lambda: next(directory.glob("*/cluster.toml"), None))
        self.wait_until(lambda: len(list(self.config_path.parent.glob("logic-*.log"))) == node_count)
        config = tomllib.loads(self.config_path.read_text())
        self.nodes = {node["id"]: node for node in config["logic"]}
        self.node_ids = list(self.nodes)
        self.secret = (self.config_path.parent / config["keys_directory"] / "admin_secret").read_text().strip()
        self.wait_until(lambda: all(self.get_status(node_id).get("is_ready") for node_id in self.node_ids))

    def start_process(self, *arguments: object, stderr: int | None = None) -> subprocess.Popen[bytes]:
        process = subprocess.Popen([self.options.program, *map(str, arguments)], stderr=stderr)
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.send_signal, signal.SIGINT)
        return process

    def run_command(self, *arguments: object) -> None:
        command = subprocess.Popen([self.options.program, *map(str, arguments), "--config", self.config_path])
        self.cleanup.callback(command.kill)
        self.wait_until(lambda: command.poll() is not None)
        if command.returncode != 0:
            raise RuntimeError(f"{arguments[0]} exited with status {command.returncode}")

    def wait_until(self, condition: Callable[[], Any]) -> Any:
        deadline = time.monotonic() + TIMEOUT_S
        while not (result := condition()):
            if time.monotonic() > deadline or self.benchmark.poll() is not None:
                raise TimeoutError(f"the condition did not hold within {TIMEOUT_S} s, or the benchmark has exited")
            disk_usage = subprocess.run(["du", "-sb", self.directory], capture_output=True, check=False).stdout
            self.peak_disk_size = max(self.peak_disk_size, int(disk_usage.split()[0]))
            time.sleep(0.25)
        return result

    def request_text(self, node_id: int, path: str) -> str:
        request = urllib.request.Request(f"http://{self.nodes[node_id]['admin_address']}{path}",
                                         headers={"Authorization": f"Bearer {self.secret}"})
        try:
            return str(OPENER.open(request, timeout=2).read().decode())
        except OSError:
            return ""

    def get_status(self, node_id: int) -> Any:
        return json.loads(self.request_text(node_id, "/status") or "{}")

    def get_statistics(self) -> Any:
        return self.wait_until(lambda: self.get_status(1))["statistics"]

    def list_node_process_ids(self) -> list[str]:
        return [pid for path in Path(f"/proc/{self.benchmark.pid}/task").glob("*/children")
                for pid in path.read_text().split()]

    def take_sample(self) -> Sample:
        rows = [list(map(int, line.split()[1:9])) for line in Path("/proc/stat").read_text().splitlines()
                if line.split()[0] in CORE_NAMES]
        metrics = {node_id: self.wait_until(lambda: self.request_text(node_id, "/metrics"))
                   for node_id in self.node_ids}
        return Sample(time.monotonic(), sum(row[7] for row in rows), sum(sum(row) for row in rows),
                      self.wait_until(lambda: self.get_status(1)),
                      {node_id: parse_histogram(text, "event_cpu_seconds") for node_id, text in metrics.items()},
                      {node_id: parse_histogram(text, "commit_latency_seconds") for node_id, text in metrics.items()})

    def measure_phase(self, name: str, run: Callable[[], None]) -> None:
        before = self.take_sample()
        run()
        after = self.take_sample()

        def get_increase(group: str, key: str) -> int:
            return int(after.status[group][key] - before.status[group][key])

        duration_s = after.time_s - before.time_s
        event_times_s = [find_upper_bound(before.event_times[node_id], after.event_times[node_id])
                         for node_id in self.node_ids]
        long_event_count = sum(sign * (histogram[float("inf")] - histogram[EVENT_LIMIT_S])
                               for sign, sample in ((-1, before), (1, after))
                               for histogram in sample.event_times.values())
        commit_latency_s = max(find_upper_bound(before.commit_latencies[node_id], after.commit_latencies[node_id])
                               for node_id in self.node_ids)
        # A change of the membership adds an entry without a tick.
        skipped_count = get_increase("statistics", "applied_tick") - get_increase("consensus", "applied_index")
        election_count = get_increase("consensus", "term")
        print(json.dumps({
            "phase": name, "duration_s": round(duration_s, 1),
            "entities": after.status["statistics"]["entity_count"],
            "inputs_per_s": round(get_increase("statistics", "applied_input_count") / duration_s),
            "event_cpu_ms_at_most": [1000 * time_s for time_s in event_times_s],
            "events_over_16_ms": long_event_count, "commit_ms_at_most": 1000 * commit_latency_s,
            "skipped_ticks": max(skipped_count, 0),
            "elections": election_count,
            "stolen_percent": round(100 * (after.stolen_ticks - before.stolen_ticks) /
                                    max(after.total_ticks - before.total_ticks, 1), 1)}), flush=True)
        self.has_failed |= election_count > 0 or (name != "restore" and long_event_count > 0)
        self.has_failed |= name == "catch-up" and duration_s > CATCH_UP_LIMIT_S

    def grow_world(self) -> None:
        self.wait_until(lambda: self.get_statistics()["entity_count"] >= self.options.entities)

    def join_players(self) -> None:
        self.wait_until(lambda: self.get_statistics()["session_count"] >= self.options.load * PLAYERS_PER_LOAD)
        time.sleep(3)

    def wait_for_snapshots(self) -> None:
        paths = [self.config_path.parent / self.nodes[node_id]["data_directory"] / "snapshot"
                 for node_id in self.node_ids]

        def find_inode(path: Path) -> int | None:
            return path.stat().st_ino if path.exists() else None

        # Each new snapshot is a new file.
        inodes = {path: find_inode(path) for path in paths}

        def have_all_changed() -> bool:
            for path in [path for path, inode in inodes.items() if find_inode(path) != inode]:
                del inodes[path]
            return not inodes

        self.wait_until(have_all_changed)

    def back_up_world(self) -> None:
        self.run_command("backup", self.directory / "world.backup")

    def add_empty_voter(self) -> None:
        node_id = len(self.nodes) + 1
        host = self.nodes[1]["address"].rsplit(":", 1)[0]
        self.nodes[node_id] = {"id": node_id, "address": f"{host}:{ADDED_NODE_PORT}", "data_directory": "data/added",
                               "admin_address": f"{host}:{ADDED_NODE_PORT + 1}", "apply_thread_count": 1}
        with open(self.config_path, "a") as file:
            file.write("\n[[logic]]\n" + "".join(f"{key} = {json.dumps(value)}\n"
                                                 for key, value in self.nodes[node_id].items()))
        arguments = Path(f"/proc/{self.list_node_process_ids()[0]}/cmdline").read_text().split("\0")[1:-1]
        self.start_process(*(re.sub(r"^--id=\d+$", f"--id={node_id}", argument)
                             for argument in arguments if argument != "--bootstrap"), stderr=subprocess.DEVNULL)
        self.run_command("member", "add", node_id, "--timeout", TIMEOUT_S)

        def has_caught_up() -> bool:
            tick = self.get_statistics()["applied_tick"]
            status = self.get_status(node_id)
            return bool(status.get("is_ready") and status["role"] != "learner" and
                        status["replica"]["verified_checkpoint"]["tick"] >= tick - 60)

        self.wait_until(has_caught_up)

    def restore_world(self) -> None:
        self.run_command("restore", self.directory / "world.backup")
        self.wait_until(lambda: all(
            (replica := self.get_status(node_id).get("replica")) and
            replica["verified_checkpoint"]["tick"] > replica["last_restore_tick"] > 0 for node_id in self.nodes))
        if (entity_count := self.get_statistics()["entity_count"]) < self.options.entities:
            raise RuntimeError(f"the restored world has entity_count={entity_count}")

    def measure_resources(self) -> dict[str, object]:
        statuses = [Path(f"/proc/{pid}/status").read_text() for pid in self.list_node_process_ids()]
        sizes_gb = [round(int(status.split("VmHWM:")[1].split()[0]) / 1e6, 1) for status in statuses]
        return {"peak_memory_gb": sizes_gb, "peak_disk_gb": round(self.peak_disk_size / 1e9, 1),
                "has_passed": not self.has_failed}


def main() -> int:
    operations = {"snapshots": LargeWorld.wait_for_snapshots, "backup": LargeWorld.back_up_world,
                  "catch-up": LargeWorld.add_empty_voter, "restore": LargeWorld.restore_world}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda name: shutil.which(name) or name, help="Such as twinrender")
    parser.add_argument("--entities", type=int, default=10_000_000)
    parser.add_argument("--load", type=float, default=1, help="Multiple of 40,000 players")
    parser.add_argument("--density", type=float, default=0.125,
                        help="Entities per square meter. The default is that of 10 million among 2,000 sites")
    parser.add_argument("--learners", type=int, default=3)
    parser.add_argument("--voters", type=int, default=3)
    parser.add_argument("--phases", nargs="+", choices=operations, default=["snapshots", "backup", "catch-up"],
                        help="They follow the growth. A restore needs an earlier backup")
    parser.add_argument("--data-directory", type=Path, default=Path("."), help="Where the temporary data goes")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(dir=options.data_directory.resolve()) as directory, ExitStack() as cleanup:
        world = LargeWorld(options, Path(directory), cleanup)
        world.measure_phase("growth", world.grow_world)
        world.measure_phase("joins", world.join_players)
        for name in options.phases:
            world.measure_phase(name, lambda: operations[name](world))
        resources = world.measure_resources()
    print(json.dumps(resources))
    return 1 if world.has_failed else 0


if __name__ == "__main__":
    sys.exit(main())
