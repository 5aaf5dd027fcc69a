#!/usr/bin/env python3
"""Writes the three scenarios of the connected city: rush-hour, event and faults. See docs/benchmarks.md."""

import argparse
import csv
import math
import re
import subprocess
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

WARMUP_S = 20
BLACKOUT_MS = 40
ARRIVAL_INTERVAL_S = 10
ARRIVAL_LOAD_SHARE = 0.85
TRAM_PLAYER_COUNT = 50
FAULT_DURATION_S = 10
CPU_PERCENT = 75

Position = tuple[float, float]
Server = dict[str, str]
Sites = dict[Position, list[Server]]


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def project_position(row: dict[str, str]) -> Position:
    """Uses the Mercator projection, which preserves the ratios of distances within a city."""
    return math.radians(float(row["longitude"])), math.asinh(math.tan(math.radians(float(row["latitude"]))))


def count_players(waypoints: list[dict[str, str]], sites: Sites, time_s: float) -> Counter[Position]:
    """Returns the number of players to whom each site is the nearest at time_s."""
    counts: Counter[Position] = Counter()
    for start, end in pairwise(waypoints):
        start_s, end_s = float(start["time_s"]), float(end["time_s"])
        if start["player_id"] == end["player_id"] and start_s <= time_s < end_s:
            share = (time_s - start_s) / (end_s - start_s)
            position = [first + (last - first) * share
                        for first, last in zip(project_position(start), project_position(end))]
            counts[min(sites, key=lambda site: math.dist(site, position))] += 1
    return counts


def fill_arrival_site(directory: Path, sites: Sites, time_s: float) -> None:
    """Lowers max_sessions at one site, so that it is 85% loaded just before a tram arrives."""
    waypoints = read_rows(directory / "waypoints.csv")
    before = count_players(waypoints, sites, time_s)
    after = count_players(waypoints, sites, time_s + ARRIVAL_INTERVAL_S)

    def rank_site(site: Position) -> tuple[int, float]:
        """Prefers the site that is closest to its peak, since the lower limit lasts for the whole run."""
        capacity = sum(int(server["max_sessions"]) for server in sites[site])
        return min(after[site] - before[site], TRAM_PLAYER_COUNT), before[site] / capacity

    site = max(sites, key=rank_site)
    for server in sites[site]:
        server["max_sessions"] = str(max(1, int(before[site] / ARRIVAL_LOAD_SHARE / len(sites[site]))))
    print(f"{sites[site][0]['site_id']} and its siblings have {before[site]} players at {time_s:g} s, "
          f"and are the nearest to {after[site]} at {time_s + ARRIVAL_INTERVAL_S:g} s")


def format_fault(at_s: float, action: str, target: str, duration_s: float = FAULT_DURATION_S) -> str:
    return f'\n[[faults]]\nat_s = {at_s:g}\naction = "{action}"\ntarget = "{target}"\nduration_s = {duration_s:g}\n'


def format_faults(arguments: argparse.Namespace, sites: Sites) -> str:
    peak_s = arguments.duration / 2
    text = "".join(format_fault(peak_s, "kill", "edge:handover_destination" if index % 2 else "edge:handover_source")
                   for index in range(arguments.faulty_servers))
    # The sites are in order of their distance from the event, so this district lies halfway to the city's edge.
    center = list(sites)[len(sites) // 4]
    by_distance = sorted(sites, key=lambda site: math.dist(site, center))
    for site in by_distance[:arguments.partitioned_sites]:
        text += "".join(format_fault(peak_s, "isolate", f"edge:{server['site_id']}") for server in sites[site])
    if not arguments.omit_leader_fault:
        # An isolated node closes no connection, so its peers notice the failure only by their timeouts.
        text += format_fault(peak_s, "isolate", "logic:leader")
    others = by_distance[arguments.partitioned_sites:]
    for index in range(arguments.faulty_servers):
        server = sites[others[index * len(others) // arguments.faulty_servers]][0]
        text += format_fault(peak_s + FAULT_DURATION_S / 2, "limit_cpu", f"edge:{server['site_id']}",
                             arguments.duration / 6) + f"cpu_percent = {CPU_PERCENT}\n"
    return text + format_fault(arguments.duration - 12, "kill", "logic:all", 1)


def add_faults(arguments: argparse.Namespace, scenario_path: Path) -> None:
    sites_path = scenario_path.with_name("sites.csv")
    servers = read_rows(sites_path)
    sites: Sites = defaultdict(list)
    for server in servers:
        sites[project_position(server)].append(server)
    fill_arrival_site(scenario_path.parent, sites, arguments.duration / 3)
    with sites_path.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(servers[0]))
        writer.writeheader()
        writer.writerows(servers)
    set_key(scenario_path, "handover_blackout_ms", BLACKOUT_MS)
    scenario_path.write_text(scenario_path.read_text() + format_faults(arguments, sites))


def set_key(scenario_path: Path, key: str, value: float) -> None:
    scenario_path.write_text(re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", scenario_path.read_text()))


def generate_scenario(arguments: argparse.Namespace, generator_options: list[str], name: str, preset: str) -> Path:
    directory: Path = arguments.output_directory / name
    subprocess.run([arguments.program, "scenario", "generate", preset, "--output", directory,
                    f"--players={arguments.players}", f"--duration={arguments.duration}", "--logic-voters=6",
                    f"--logic-learners={arguments.logic_learners}",
                    f"--handovers-per-s={arguments.handovers_per_s}",
                    f"--players-per-server={arguments.players_per_server}", *generator_options], check=True)
    set_key(directory / "scenario.toml", "warmup_s", WARMUP_S)
    return directory / "scenario.toml"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     epilog="Other options, such as --sites, go to `twinrender scenario generate`.")
    parser.add_argument("program", type=Path, help="the twinrender program")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--players", type=int, default=40_000)
    parser.add_argument("--players-per-server", type=int, default=90)
    parser.add_argument("--handovers-per-s", type=int, default=250)
    parser.add_argument("--logic-learners", type=int, default=12)
    parser.add_argument("--duration", type=int, default=120, help=f"seconds, with {WARMUP_S} of warm-up")
    parser.add_argument("--faulty-servers", type=int, default=10, help="killed, and as many limited in CPU time")
    parser.add_argument("--partitioned-sites", type=int, default=9)
    parser.add_argument("--omit-leader-fault", action="store_true", help="if you cut the leader's power yourself")
    arguments, generator_options = parser.parse_known_args()
    generate_scenario(arguments, generator_options, "rush-hour", "rush-hour")
    generate_scenario(arguments, generator_options, "event", "crowd-event")
    add_faults(arguments, generate_scenario(arguments, generator_options, "faults", "crowd-event"))


if __name__ == "__main__":
    main()
