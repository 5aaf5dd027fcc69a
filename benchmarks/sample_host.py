#!/usr/bin/env python3
"""Records where one host of `twinrender run` spends its time, for time_table.py. Start it together with `run`."""

import argparse
import json
import os
import time
import tomllib
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from node_metrics import fetch_metrics

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
POLL_INTERVAL_S = 0.1


def list_admin_addresses(config_path: Path, host_address: str) -> list[str]:
    config = tomllib.loads(config_path.read_text())
    return [node["admin_address"] for node in config["logic"] + config["edge"]
            if node["address"].rpartition(":")[0] == host_address]


def read_process_seconds() -> dict[str, float]:
    """Returns the times of the twinrender processes by subcommand. The relay is a part of `run`."""
    seconds: dict[str, float] = defaultdict(float)
    for directory in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            if (directory / "comm").read_bytes() == b"twinrender\n":
                command = (directory / "cmdline").read_text().partition("\0")[2].partition("\0")[0]
                user_ticks, system_ticks = (directory / "stat").read_text().rpartition(")")[2].split()[11:13]
                seconds[f"{command}.user"] += int(user_ticks) / os.sysconf("SC_CLK_TCK")
                seconds[f"{command}.system"] += int(system_ticks) / os.sysconf("SC_CLK_TCK")
                for path in directory.glob("task/*/schedstat"):
                    seconds[f"{command}.run_queue"] += int(path.read_text().split()[1]) / 1e9
    return seconds


def read_counters(admin_addresses: list[str]) -> dict[str, float]:
    ticks = map(int, Path("/proc/stat").read_text().split()[1:1 + len(CPU_STATES)])
    counters = {f"cpu.{state}": count / os.sysconf("SC_CLK_TCK") for state, count in zip(CPU_STATES, ticks)}
    counters |= read_process_seconds() | {"time_s": time.monotonic()}
    for address in admin_addresses:
        for name, value in fetch_metrics(address).items():
            if name.endswith(("_total", "_sum", "_count")) or "_bucket{" in name:
                counters[name] = counters.get(name, 0) + value
    return counters


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--output", type=Path, required=True, help="the same as for `run`; gets host-sample.json")
    parser.add_argument("--config", type=Path, required=True, help="the configuration whose path `run` prints")
    parser.add_argument("--host", required=True, help="the host's name")
    parser.add_argument("--address", required=True, help="the host's address in the host list")
    parser.add_argument("--start-unix-s", type=int, required=True)
    arguments = parser.parse_args()
    scenario = tomllib.loads(arguments.scenario.read_text())
    launch_unix_s = time.time()
    addresses: list[str] = []
    ready_s = None
    while ready_s is None and time.time() < arguments.start_unix_s:
        time.sleep(POLL_INTERVAL_S)
        # The file is absent or partial until `run` has computed the placement.
        with suppress(FileNotFoundError, KeyError, tomllib.TOMLDecodeError):
            addresses = list_admin_addresses(arguments.config, arguments.address)
            if all(fetch_metrics(address).get("ready") for address in addresses):
                ready_s = time.time() - launch_unix_s
    sleep_until(arguments.start_unix_s + scenario["warmup_s"])
    before = read_counters(addresses)
    sleep_until(arguments.start_unix_s + scenario["duration_s"] - 1)
    changes = {name: value - before.get(name, 0) for name, value in read_counters(addresses).items()}
    sample = {"name": arguments.host, "ready_s": ready_s, "changes": changes}
    (arguments.output / "host-sample.json").write_text(json.dumps(sample))


if __name__ == "__main__":
    main()
