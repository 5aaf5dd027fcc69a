#!/usr/bin/env python3
"""Upgrades every node to the next release of tests/upgrade during a generated rush hour, on this machine.

It then downgrades them, upgrades them again and activates the new format. The clients keep this release. Exits with 1
unless that ends during the load, every replica has one state hash, no promise is violated and the p99 freeze is 0.
The restarts are not recorded as faults, so no figure excludes them.
"""

import argparse
import json
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from rules_rollout import NODE_IDS, TIMEOUT_S, Rollout, check_report, parse_options, wait_until

WARMUP_S = 6  # The scenario measures nothing in its first 5 s.
LOOK_DURATION_S = 5


class Upgrade(Rollout):
    def __init__(self, program: Path, directory: Path, cleanup: ExitStack) -> None:
        super().__init__(program, directory, cleanup)
        self.edges: dict[str, subprocess.Popen[bytes]] = {}

    def get_edge_statuses(self) -> dict[str, Any]:
        reply = json.loads(self.run_program("status", "--json", "--config", self.config_path, check=False))
        return {node["id"]: node.get("status") for node in reply["edges"]}

    def start_release(self, program: Path, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        own_program, self.program = self.program, program
        process = self.start_process(name, *arguments)
        self.program = own_program
        return process

    def start_edge(self, program: Path, site_id: str) -> None:
        self.edges[site_id] = self.start_release(program, f"edge-{site_id}", "edge", "--site", site_id)
        wait_until(lambda: all(edge and edge["statistics"]["is_ready"] for edge in self.get_edge_statuses().values()))

    def adopt_edges(self) -> None:
        for site_id in self.get_edge_statuses():
            self.run_program("cluster", "down", self.config_path.parent, "--node", f"edge-{site_id}")
            self.start_edge(self.program, site_id)

    def restart_edges(self, program: Path) -> None:
        for site_id, edge in list(self.edges.items()):
            edge.terminate()
            edge.wait(TIMEOUT_S)
            self.start_edge(program, site_id)

    def activate_version(self, command: str, version: int) -> None:
        print(self.run_program(command, "activate", version, "--config", self.config_path), end="", flush=True)

    def restart_nodes(self, program: Path) -> None:
        start_time = time.monotonic()
        self.restart_edges(program)
        for status in sorted(self.get_statuses(), key=lambda status: bool(status["role"] == "leader")):
            node_id = status["id"]
            self.nodes[node_id].terminate()
            self.nodes[node_id].wait(TIMEOUT_S)
            self.nodes[node_id] = self.start_release(program, f"logic-{node_id}", "logic", "--id", node_id)
            self.wait_until_ready()
        print(f"every node runs {program.name} after {time.monotonic() - start_time:.1f} s", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program_directory", type=Path, help="Holds twinrender and next_release")
    parser.add_argument("--content", action="store_true",
                        help="Update only the edges, activate their second look, and roll it back")
    options = parse_options(parser, 300)
    program, next_program = (options.program_directory.resolve() / name for name in ("twinrender", "next_release"))
    with ExitStack() as cleanup:
        upgrade = Upgrade(program, options.output, cleanup)
        upgrade.start_cluster(options.players, options.duration)
        upgrade.adopt_edges()
        load = upgrade.start_load("upgrade")
        time.sleep(WARMUP_S)
        if options.content:
            upgrade.restart_edges(next_program)
            for version in (2, 1):
                upgrade.activate_version("content", version)
                time.sleep(LOOK_DURATION_S)
        else:
            for release in (next_program, program, next_program):
                upgrade.restart_nodes(release)
            upgrade.activate_version("format", upgrade.get_statuses()[0]["replica"]["format_version_max"])
        is_during_load = load.poll() is None
        load.wait(options.duration + TIMEOUT_S)
        replicas = wait_until(upgrade.find_common_checkpoint)
    report = upgrade.evaluate_history()

    for node_id, replica in zip(NODE_IDS, replicas):
        print(f"node {node_id}: format_version={replica['format_version']} "
              f"state_hash={replica['verified_checkpoint']['state_hash']:016x} halt={replica['halt']}")
    has_passed = check_report(report, "handover_cancelled_count", "recovery_count")
    print(f"activated during the load: {is_during_load}")
    is_one_world = len({replica["verified_checkpoint"]["state_hash"] for replica in replicas}) == 1
    return 0 if has_passed and is_one_world and is_during_load else 1


if __name__ == "__main__":
    sys.exit(main())
