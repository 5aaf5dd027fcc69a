#!/usr/bin/env python3
"""Rolls out new rules by a rolling restart of the logic tier during a generated rush hour, on this machine.

Exits with 1 unless every replica ends on rules version 2 with one state hash, no promise is violated and the p99 freeze
is 0. The restarts are not recorded as faults, so no figure excludes them.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

NODE_IDS = (1, 2, 3, 4)
TIMEOUT_S = 60
FIGURE_NAMES = ("handover_count", "freeze_p99_ms", "freeze_p999_ms", "freeze_max_ms", "freeze_nothing_excluded_p99_ms",
                "missed_refreshes_percent", "predicted_frames_percent", "ungated_switch_count", "tap_count",
                "tap_latency_p99_ms")


def wait_until(condition: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition did not hold within {TIMEOUT_S} s")
        time.sleep(0.2)
    return result


class Rollout:
    def __init__(self, program: Path, directory: Path, cleanup: ExitStack) -> None:
        self.program = program
        self.directory = directory
        self.cleanup = cleanup
        self.config_path = directory / "cluster/cluster.toml"
        self.scenario_path = directory / "scenario/scenario.toml"
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}

    def run_program(self, *arguments: object, check: bool = True) -> str:
        return subprocess.run([self.program, *map(str, arguments)], stdout=subprocess.PIPE, text=True,
                              check=check).stdout

    def start_process(self, name: str, *arguments: object, rules: str = "",
                      config_path: Path | None = None) -> subprocess.Popen[bytes]:
        command = [self.program, *arguments, "--config", config_path or self.config_path]
        with open(self.directory / f"{name}.log", "ab") as log:
            process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log,
                                       env=os.environ | {"TEST_RULES": rules})
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill)
        return process

    def get_statuses(self) -> list[Any]:
        reply = json.loads(self.run_program("status", "--json", "--config", self.config_path, check=False))
        return [node.get("status") for node in reply["logic"]]

    def wait_until_ready(self) -> None:
        wait_until(lambda: all(status and status["is_ready"] for status in self.get_statuses()))

    def start_node(self, node_id: int, rules: str) -> None:
        self.nodes[node_id] = self.start_process(f"logic-{node_id}", "logic", "--id", node_id, rules=rules)
        self.wait_until_ready()

    def start_cluster(self, player_count: int, duration_s: int) -> None:
        self.run_program("scenario", "generate", "rush-hour", "--players", player_count, "--duration", duration_s,
                         "--output", self.scenario_path.parent)
        self.cleanup.callback(self.run_program, "cluster", "down", self.config_path.parent)
        self.run_program("cluster", "up", self.config_path.parent, "--scenario", self.scenario_path)
        # The rollout sends one SIGTERM to each logic node, so they must be children of this process.
        for node_id in NODE_IDS:
            self.run_program("cluster", "down", self.config_path.parent, "--node", f"logic-{node_id}")
            self.start_node(node_id, "")

    def start_load(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        return self.start_process("loadgen", "loadgen", "--scenario", self.scenario_path, "--history",
                                  "--output", self.directory / "load", "--name", name, *arguments)

    def restart_logic_tier(self, pause_s: float) -> None:
        for status in sorted(self.get_statuses(), key=lambda status: bool(status["role"] == "leader")):
            time.sleep(pause_s)
            print(f"restarting node {status['id']} with rules version 2", flush=True)
            self.nodes[status["id"]].terminate()
            self.nodes[status["id"]].wait(TIMEOUT_S)
            self.start_node(status["id"], "declared")

    def find_common_checkpoint(self) -> list[Any] | None:
        """Returns each replica's status if all have verified the same tick."""
        replicas = [status["replica"] for status in self.get_statuses()]
        return replicas if len({replica["verified_checkpoint"]["tick"] for replica in replicas}) == 1 else None

    def evaluate_history(self) -> Any:
        history_directory = self.directory / "load/history"
        (history_directory / "faults.csv").write_text("action,target,start_us,end_us\n")
        (history_directory / "site_load.csv").write_text("site_id,time_us,peak_instance_count,utilization\n")
        text = self.run_program("check", history_directory.parent, "--scenario", self.scenario_path, "--json",
                                check=False)
        (self.directory / "report.json").write_text(text)
        return json.loads(text)


def check_report(report: Any, *extra_figure_names: str) -> bool:
    """Prints the figures, and returns whether no promise is violated and the p99 freeze is 0."""
    for name in (*FIGURE_NAMES, *extra_figure_names):
        print(f"{name}: {report[name]}")
    print(f"violations: {json.dumps(report['violations'])}")
    return not report["violations"] and report["freeze_p99_ms"] == 0


def parse_options(parser: argparse.ArgumentParser, duration_s: int) -> argparse.Namespace:
    parser.add_argument("--output", type=Path, required=True, help="A new directory")
    parser.add_argument("--players", type=int, default=2000)
    parser.add_argument("--duration", type=int, default=duration_s, help="Seconds")
    options = parser.parse_args()
    if options.output.exists():
        parser.error(f"{options.output} exists")
    return options


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="The test program, such as build/release/bin/modified_node")
    options = parse_options(parser, 60)
    with ExitStack() as cleanup:
        rollout = Rollout(options.program.resolve(), options.output, cleanup)
        rollout.start_cluster(options.players, options.duration)
        load = rollout.start_load("rollout")
        rollout.restart_logic_tier(options.duration / 5)
        wait_until(lambda: all(status["replica"]["rules_version"] == 2 for status in rollout.get_statuses()))
        is_during_load = load.poll() is None
        load.wait(options.duration + TIMEOUT_S)
        replicas = wait_until(rollout.find_common_checkpoint)
    report = rollout.evaluate_history()

    for node_id, replica in zip(NODE_IDS, replicas):
        checkpoint = replica["verified_checkpoint"]
        print(f"node {node_id}: rules_version={replica['rules_version']} tick={checkpoint['tick']} "
              f"state_hash={checkpoint['state_hash']:016x} halt={replica['halt']}")
    print(f"lost or repeated inputs: {report['violations'].get('inputs', {}).get('count', 0)}")
    print(f"activated during the load: {is_during_load}")
    is_one_world = len({replica["verified_checkpoint"]["state_hash"] for replica in replicas}) == 1
    return 0 if check_report(report) and is_one_world and is_during_load else 1


if __name__ == "__main__":
    sys.exit(main())
