"""Runs a cluster and standing players on loopback, with each process pinned to its own cores.

A core is an index into the affinity mask of the calling process.
"""

import csv
import os
import random
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from node_metrics import fetch_metrics

REFRESHES_PER_S = 60
READY_TIMEOUT_S = 20
ALLOWED_CORES = sorted(os.sched_getaffinity(0))
LOGIC_PORT = 12000
EDGE_PORT = 12100
ADMIN_PORT_OFFSET = 1000
LONGITUDE = 144.96


@dataclass(frozen=True)
class Edge:
    cores: Sequence[int]
    max_sessions: int = 1000
    extra_toml: str = ""
    worker_count: int | None = None
    """By default, one per core."""


@dataclass(frozen=True)
class PlayerGroup:
    """The players of one load generator. They stand within 50 m of the sites, in equal numbers."""
    name: str
    player_count: int
    cores: Sequence[int]
    join_s: float = 0
    join_spread_s: float = 3
    first_tap_s: float = 0
    taps_per_s: float = 1
    extra_toml: str = ""
    leave_s: int | None = None
    site_index: int | None = None
    """Puts all of them at this site."""


def get_latitude(site_index: int) -> float:
    return round(-37.81 - 0.002 * site_index, 4)


def read_stolen_ms() -> float:
    """Returns the total time that the hypervisor has taken from core 0."""
    with open("/proc/stat") as file:
        fields = next(line.split() for line in file if line.startswith(f"cpu{ALLOWED_CORES[0]} "))
    return 1000 * int(fields[8]) / os.sysconf("SC_CLK_TCK")


class LoadCluster:
    """cleanup ends the processes. Their logs and the histories stay in directory."""

    def __init__(self, program: Path, directory: Path, cleanup: ExitStack) -> None:
        self.program = program.resolve()
        self.directory = directory
        self.cleanup = cleanup
        self.address = "127.{}.{}.{}".format(*(random.randint(2, 250) for _ in range(3)))
        self.edges: list[subprocess.Popen[bytes]] = []
        self.generators: list[subprocess.Popen[bytes]] = []
        self.start_unix_s = 0.0
        directory.mkdir(parents=True)

    def start_process(self, name: str, cores: Sequence[int], *command: object) -> subprocess.Popen[bytes]:
        core_list = ",".join(str(ALLOWED_CORES[index]) for index in cores)
        with open(self.directory / f"{name}.log", "ab") as log:
            process = subprocess.Popen(["taskset", "-c", core_list, *map(str, command)], cwd=self.directory,
                                       stdout=log, stderr=log)
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill)
        return process

    def start_node(self, name: str, cores: Sequence[int], *arguments: object) -> subprocess.Popen[bytes]:
        return self.start_process(name, cores, self.program, *arguments, "--config", "cluster.toml")

    def format_addresses(self, port: int) -> str:
        return f'address = "{self.address}:{port}"\nadmin_address = "{self.address}:{port + ADMIN_PORT_OFFSET}"\n'

    def start_servers(self, edges: Sequence[Edge], logic_cores: Sequence[int]) -> None:
        """Starts four voters and the sites s1, s2, ..., and moves the calling process to logic_cores."""
        node_ids = (1, 2, 3, 4)
        config = 'keys_directory = "keys"\n'
        if any("admission = false" in edge.extra_toml for edge in edges):
            config += "emulation = true\n"
        sites = "site_id,latitude,longitude,max_sessions,backhaul_ms\n"
        for node_id in node_ids:
            config += (f'[[logic]]\nid = {node_id}\ndata_directory = "data/{node_id}"\n'
                       f"{self.format_addresses(LOGIC_PORT + node_id)}")
        for index, edge in enumerate(edges):
            config += (f'[[edge]]\nsite_id = "s{index + 1}"\nlatitude = {get_latitude(index)}\n'
                       f"longitude = {LONGITUDE}\nmax_sessions = {edge.max_sessions}\n"
                       f"worker_count = {edge.worker_count or len(edge.cores)}\n"
                       f"{self.format_addresses(EDGE_PORT + index)}{edge.extra_toml}\n")
            sites += f"s{index + 1},{get_latitude(index)},{LONGITUDE},{edge.max_sessions},0\n"
        (self.directory / "cluster.toml").write_text(config)
        (self.directory / "sites.csv").write_text(sites)
        os.sched_setaffinity(0, [ALLOWED_CORES[index] for index in logic_cores])
        self.start_node("keys", logic_cores, "keys", "generate").wait()
        for node_id in node_ids:
            self.start_node(f"logic-{node_id}", logic_cores, "logic", "--id", node_id, "--bootstrap")
        self.edges = [self.start_node(f"edge-s{number}", edge.cores, "edge", "--site", f"s{number}")
                      for number, edge in enumerate(edges, 1)]
        deadline = time.monotonic() + READY_TIMEOUT_S
        while not all(self.fetch_metrics(index).get("ready") for index in range(len(edges))):
            if time.monotonic() > deadline:
                raise TimeoutError(f"the edges were not ready after {READY_TIMEOUT_S} s; see {self.directory}")
            time.sleep(0.1)

    def write_scenario(self, group: PlayerGroup, duration_s: int) -> None:
        generator = random.Random(1)
        waypoints = ["player_id,time_s,latitude,longitude"]
        taps = ["player_id,start_s,end_s,taps_per_s"]
        for index in range(group.player_count):
            join_s = group.join_s + generator.random() * group.join_spread_s
            site_index = index % len(self.edges) if group.site_index is None else group.site_index
            position = (f"{get_latitude(site_index) + generator.uniform(-3e-4, 3e-4):.6f},"
                        f"{LONGITUDE + generator.uniform(-4e-4, 4e-4):.6f}")
            waypoints += [f"{group.name}{index},{time_s:.3f},{position}" for time_s in (join_s, duration_s)]
            taps.append(f"{group.name}{index},{max(join_s, group.first_tap_s):.3f},{duration_s},{group.taps_per_s}")
        (self.directory / f"{group.name}-waypoints.csv").write_text("\n".join(waypoints) + "\n")
        (self.directory / f"{group.name}-taps.csv").write_text("\n".join(taps) + "\n")
        (self.directory / f"{group.name}.toml").write_text(
            f'name = "{group.name}"\nseed = 1\nduration_s = {duration_s}\nwarmup_s = 1\nsites_file = "sites.csv"\n'
            f'waypoints_file = "{group.name}-waypoints.csv"\ntaps_file = "{group.name}-taps.csv"\n{group.extra_toml}\n')

    def start_players(self, groups: Sequence[PlayerGroup], duration_s: int) -> None:
        for group in groups:
            self.write_scenario(group, group.leave_s or duration_s)
        self.start_unix_s = time.time() + 1
        self.generators = [self.start_node(group.name, group.cores, "loadgen", "--scenario", f"{group.name}.toml",
                                           "--output", group.name, "--name", group.name, "--history", "--threads",
                                           len(group.cores), "--start-unix-us", round(self.start_unix_s * 1e6))
                           for group in groups]

    def sleep_until(self, scenario_time_s: float) -> None:
        time.sleep(max(0.0, self.start_unix_s + scenario_time_s - time.time()))

    def wait_for_players(self) -> None:
        for generator in self.generators:
            generator.wait(60)

    def fetch_metrics(self, site_index: int) -> dict[str, float]:
        return fetch_metrics(f"{self.address}:{EDGE_PORT + site_index + ADMIN_PORT_OFFSET}")

    def read_display_times(self, group_name: str) -> dict[str, list[float]]:
        """Returns, for each player who had a picture, the scenario times of its new frames in seconds."""
        times_s: dict[str, list[float]] = defaultdict(list)
        for path in (self.directory / group_name / "history").glob("frames*.csv"):
            with path.open() as file:
                next(file)
                for line in file:
                    player_id, display_us, _ = line.split(",", 2)
                    times_s[player_id].append(int(display_us) / 1e6)
        return times_s

    def count_gap_causes(self, group_name: str, start_s: float) -> Counter[str]:
        """Counts the gaps between new frames that end after start_s, by their cause."""
        counts: Counter[str] = Counter()
        for path in (self.directory / group_name / "history").glob("frames*.csv"):
            with path.open() as file:
                rows = csv.DictReader(line for line in file if not line.endswith(",\n"))
                counts.update(row["gap_cause"] for row in rows if int(row["display_us"]) > 1e6 * start_s)
        return counts

    def read_attempts(self) -> list[dict[str, str]]:
        """Returns the rows of all groups' tables of handovers and recoveries."""
        return [row for path in self.directory.glob("*/history/handovers*.csv")
                for row in csv.DictReader(path.read_text().splitlines())]
