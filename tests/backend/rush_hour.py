"""Runs a backend beside a rush hour on real processes, and prints its figures as JSON. Exits with 1 on a violation."""

import argparse
import base64
import csv
import json
import os
import re
import statistics
import struct
import subprocess
import sys
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from api_client import ApiClient
from audit_backend import READER_NAME, AuditBackend
from backend_checker import EVENT, TAP_KIND

MARKER_PATTERN = re.compile(rb"private record of (\d+);")
OFFLINE_ACCOUNT_IDS = range(10**9, 10**9 + 1000)
REPORT_KEYS = ("freeze_p99_ms", "freeze_with_faults_and_outages_p99_ms", "missed_refreshes_percent", "cpu_seconds")
# The times are fractions of the duration.
LOGIC_FAULTS = [(0.16, "kill"), (0.28, "isolate"), (0.4, "kill")]
BACKEND_CRASHES = [(0.16, "a"), (0.22, READER_NAME), (0.28, "b"), (0.34, "a"), (0.4, READER_NAME)]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--program", required=True)
    parser.add_argument("--players", type=int, default=2000)
    parser.add_argument("--duration", type=int, default=45)
    parser.add_argument("--commands-per-s", type=float, default=20_000, help="each emits 2.5 events")
    parser.add_argument("--backend-cores", help="run the backend on these cores, such as 0-3")
    parser.add_argument("--faults", action="store_true", help="kill and isolate leaders, and crash the backend")
    parser.add_argument("--restore", action="store_true", help="take a backup, and restore it at once")
    parser.add_argument("--scan-edges", action="store_true", help="search the edges' memory for private records")
    return parser.parse_args()


def read_table(directory: Path, name: str) -> Iterator[dict[str, str]]:
    for path in sorted(directory.glob(f"history/{name}*.csv")):
        with open(path, newline="") as file:
            yield from csv.DictReader(file)


def write_scenario(arguments: argparse.Namespace) -> Path:
    directory: Path = arguments.output_directory / "scenario"
    subprocess.run([arguments.program, "scenario", "generate", "rush-hour", "--players", str(arguments.players),
                    "--output", directory], check=True, stdout=sys.stderr)
    path = directory / "scenario.toml"
    text = re.sub(r"(?m)^duration_s = .*", f"duration_s = {arguments.duration}", path.read_text(), 1)
    for fraction, action in LOGIC_FAULTS if arguments.faults else []:
        text += (f'\n[[faults]]\nat_s = {fraction * arguments.duration}\naction = "{action}"\n'
                 'target = "logic:leader"\nduration_s = 3\n')
    path.write_text(text)
    return path


def list_children(parent_id: int) -> dict[int, list[str]]:
    """Returns the command lines by process id."""
    ids = [int(id) for path in Path(f"/proc/{parent_id}/task").glob("*/children") for id in path.read_text().split()]
    return {id: Path(f"/proc/{id}/cmdline").read_text().split("\0") for id in ids}


def wait_for_start(run: subprocess.Popen[bytes]) -> int:
    """Returns the Unix time of scenario time 0 in microseconds, which the run passes to its load generator."""
    while run.poll() is None:
        if match := re.search(r"--start-unix-us=(\d+)", str(list_children(run.pid))):
            return int(match[1])
        time.sleep(0.1)
    sys.exit("error: the run has not started")


def list_taps(backend: AuditBackend) -> Iterator[tuple[int, int, int, int]]:
    """Yields the tick, the last two bytes, the account and the arrival time of each tap's event."""
    for tick, payload, received_us in backend.databases[READER_NAME].execute(
            f"SELECT tick, payload, received_us FROM events WHERE substr(payload, 21, 1) = x'{TAP_KIND:02x}'"):
        _, account_id, _, _, detail = EVENT.unpack(payload)
        yield tick, detail, account_id, received_us


def put_markers(client: ApiClient, account_ids: list[int]) -> None:
    for offset in range(0, len(account_ids), 1000):
        payloads = [struct.pack("<BQQ", 2, id, 2) + b"private record of %d;" % id
                    for id in account_ids[offset:offset + 1000]]
        client.post_json("/v1/commands", {"producer": "markers", "first_sequence": offset + 1,
                                          "payloads": [base64.b64encode(payload).decode() for payload in payloads]})


def scan_edges(run_id: int) -> dict[str, set[int]]:
    """Returns the accounts whose markers each edge has in its memory, freed memory included."""
    accounts: dict[str, set[int]] = {}
    for id, command in list_children(run_id).items():
        if site := re.search(r"--site[= ](\S+)", " ".join(command)):
            found_ids = accounts[site[1]] = set()
            with open(f"/proc/{id}/mem", "rb", buffering=0) as memory:
                for start, end in re.findall(r"(?m)^(\w+)-(\w+) rw-p .*\n(?:.*\n){2,4}?Rss: +[1-9]",
                                             Path(f"/proc/{id}/smaps").read_text()):
                    memory.seek(int(start, 16))
                    found_ids.update(map(int, MARKER_PATTERN.findall(memory.read(int(end, 16) - int(start, 16)))))
    return accounts


def evaluate_taps(directory: Path, backend: AuditBackend, start_us: int,
                  warmup_us: int) -> tuple[dict[str, Any], dict[int, str]]:
    """Matches the clients' taps with their events by tick and payload. Also returns each account's player."""
    taps: dict[tuple[int, int], list[dict[str, str]]] = {}
    last_tick = backend.get_last_event_tick()
    for row in read_table(directory, "inputs"):
        if row["kind"] == "tap" and row["ack_tick"] and int(row["ack_tick"]) < last_tick:
            detail = int.from_bytes(bytes.fromhex(row["payload_hex"])[-2:], "little")
            taps.setdefault((int(row["ack_tick"]), detail), []).append(row)
    latencies_ms, players, matched_keys = [], {}, set()
    for tick, detail, account_id, received_us in list_taps(backend):
        matched_keys.add((tick, detail))
        if len(rows := taps.get((tick, detail), [])) == 1:
            players[account_id] = rows[0]["player_id"]
            if (created_us := int(rows[0]["created_us"])) >= warmup_us:
                latencies_ms.append((received_us - start_us - created_us) / 1000)
    latencies_ms.sort()
    return {"measured_taps": len(latencies_ms), "acknowledged_taps_without_event": len(taps.keys() - matched_keys),
            "tap_to_event_p50_ms": latencies_ms[len(latencies_ms) // 2],
            "tap_to_event_p99_ms": latencies_ms[len(latencies_ms) * 99 // 100]}, players


def evaluate_scan(directory: Path, accounts: dict[str, set[int]], players: dict[int, str]) -> dict[str, Any]:
    # The accounts are consecutive in the order of the players, also those without an acknowledged tap.
    with open(directory.parent / "scenario/waypoints.csv", newline="") as file:
        player_ids = list(dict.fromkeys(row["player_id"] for row in csv.DictReader(file)))
    first_account_id = statistics.mode(id - player_ids.index(player_id) for id, player_id in players.items())
    players = dict(enumerate(player_ids, first_account_id))
    instances = {(row["site_id"], row["player_id"]) for row in read_table(directory, "frames")}
    instances |= {(row["destination_site_id"], row["player_id"]) for row in read_table(directory, "handovers")}
    copies = [(site_id, players.get(id)) for site_id, ids in accounts.items() for id in ids]
    return {"scanned_edges": len(accounts), "private_records_found": len(copies),
            "private_records_at_other_edges": [copy for copy in copies if copy not in instances]}


def main() -> None:
    arguments = parse_arguments()
    scenario_path = write_scenario(arguments)
    directory = arguments.output_directory / "run"
    config_path = directory / "run-cluster/cluster.toml"
    accounts: dict[str, set[int]] = {}
    with subprocess.Popen([arguments.program, "run", scenario_path, "--output", directory, "--history"],
                          stdout=sys.stderr) as run:
        start_us = wait_for_start(run)

        def wait_until_fraction(fraction: float) -> None:
            time.sleep(max(0, start_us / 1e6 + fraction * arguments.duration - time.time()))

        config = tomllib.loads(config_path.read_text())
        keys_directory = config_path.parent / config["keys_directory"]
        addresses = [node["backend_address"] for node in config["logic"]]
        if arguments.backend_cores:
            subprocess.run(["taskset", "-cp", arguments.backend_cores, str(os.getpid())], check=True, stdout=sys.stderr)
        wait_until_fraction(0)
        backend = AuditBackend(arguments.output_directory, keys_directory, addresses,
                               dict.fromkeys("ab", arguments.commands_per_s / 2))
        try:
            wait_until_fraction(0.15)
            first_time, first_event_count = time.monotonic(), backend.count_events()
            first_command_count = backend.count_applied_commands()
            for fraction, name in BACKEND_CRASHES if arguments.faults else []:
                wait_until_fraction(fraction)
                backend.crash_process(name)
            wait_until_fraction(0.5)
            if arguments.scan_edges:
                put_markers(ApiClient(addresses, keys_directory),
                            [*OFFLINE_ACCOUNT_IDS, *{tap[2] for tap in list_taps(backend)}])
                time.sleep(1)
                accounts = scan_edges(run.pid)
            for command in ("backup", "restore") if arguments.restore else ():
                subprocess.run([arguments.program, command, arguments.output_directory / "backup",
                                "--config", config_path], check=True, stdout=sys.stderr, timeout=60)
            wait_until_fraction(0.9)
            elapsed_s = time.monotonic() - first_time
            result: dict[str, Any] = {
                "commands_per_s": round((backend.count_applied_commands() - first_command_count) / elapsed_s),
                "events_per_s": round((backend.count_events() - first_event_count) / elapsed_s)}
            backend.finish_run(5)
        finally:
            backend.kill_processes()
    warmup_us = int(tomllib.loads(scenario_path.read_text())["warmup_s"] * 1e6)
    tap_figures, players = evaluate_taps(directory, backend, start_us, warmup_us)
    report = json.loads((directory / "report.json").read_text())
    result |= tap_figures | (evaluate_scan(directory, accounts, players) if arguments.scan_edges else {}) | {
        "stored_events": backend.count_events(), "rolled_back": backend.count_rolled_back_rows(),
        "violation": backend.find_violation(), "run_exit_status": run.returncode,
        **{key: report[key] for key in REPORT_KEYS}}
    print(json.dumps(result))
    sys.exit(1 if result["violation"] or result.get("private_records_at_other_edges") else 0)


if __name__ == "__main__":
    main()
