#!/usr/bin/env python3
"""Replaces every edge three times under new ids during a generated rush hour, on this machine.

The edges have no tables, and no file changes after the load has started. Exits with 1 unless that ends during the load,
the directory has only the last edges, no promise is violated, the p99 freeze is 0, no switch is ungated and the gate
cancels no handover. The replacements are not recorded as faults, so no figure excludes them.
"""

import argparse
import csv
import itertools
import json
import subprocess
import sys
import time
import tomllib
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from rolling_upgrade import WARMUP_S, Upgrade
from rules_rollout import TIMEOUT_S, check_report, parse_options, wait_until

REPLACEMENT_COUNT = 3
FLAG_KEYS = ("site_id", "latitude", "longitude", "address", "admin_address")
FIRST_PORT = 20000


class Fleet(Upgrade):
    def __init__(self, program: Path, directory: Path, cleanup: ExitStack) -> None:
        super().__init__(program, directory, cleanup)
        self.ports = itertools.count(FIRST_PORT)

    def get_site_config_path(self, site: dict[str, Any]) -> Path:
        return self.config_path.with_name(f"site-{site['site_id']}.toml")

    def remove_edge_tables(self) -> list[dict[str, Any]]:
        """Returns the tables. Their other keys, such as the backhaul's delay, become each site's [edge_defaults]."""
        text = self.config_path.read_text()
        sites: list[dict[str, Any]] = tomllib.loads(text)["edge"]
        text = "\n\n".join(table for table in text.split("\n\n") if not table.startswith("[[edge]]"))
        for site in sites:
            self.run_program("cluster", "down", self.config_path.parent, "--node", f"edge-{site['site_id']}")
            self.run_program("site", "remove", site["site_id"], "--config", self.config_path)
            defaults = "".join(f"{key} = {json.dumps(value)}\n" for key, value in site.items() if key not in FLAG_KEYS)
            self.get_site_config_path(site).write_text(f"{text}\n[edge_defaults]\n{defaults}")
        self.config_path.write_text(text)
        return sites

    def add_scenario_servers(self) -> None:
        """`check` needs a row for every edge that served."""
        path = self.scenario_path.with_name("sites.csv")
        header, *rows = path.read_text().splitlines()
        rows = [row.replace(",", f"-{generation},", 1) for row in rows for generation in range(REPLACEMENT_COUNT + 1)]
        path.write_text("\n".join([header, *rows, ""]))

    def replace_edge(self, site: dict[str, Any], generation: int) -> None:
        edge_id = f"{site['site_id']}-{generation}"
        address = f"{site['address'].split(':')[0]}:{next(self.ports)}"
        predecessor = self.edges.get(site["site_id"])
        self.edges[site["site_id"]] = self.start_process(
            f"edge-{edge_id}", "edge", "--site", edge_id, f"--latitude={site['latitude']}",
            f"--longitude={site['longitude']}", "--address", address, "--admin-address", address,
            config_path=self.get_site_config_path(site))
        wait_until(lambda: (status := self.get_edge_statuses().get(edge_id)) and status["statistics"]["is_ready"])
        if predecessor:
            predecessor.terminate()
            if predecessor.wait(2 * TIMEOUT_S) != 0:
                raise subprocess.CalledProcessError(predecessor.returncode, predecessor.args)


def count_cancellations(history_directory: Path) -> Counter[str]:
    return Counter(row["reason"] for path in history_directory.glob("handovers*.csv")
                   for row in csv.DictReader(path.read_text().splitlines()) if row["outcome"] == "cancelled")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="Such as build/release/bin/twinrender")
    options = parse_options(parser, 240)
    with ExitStack() as cleanup:
        fleet = Fleet(options.program.resolve(), options.output, cleanup)
        fleet.start_cluster(options.players, options.duration)
        sites = fleet.remove_edge_tables()
        fleet.add_scenario_servers()
        for site in sites:
            fleet.replace_edge(site, 0)
        load = fleet.start_load("replacement")
        # The load generator outlives its players, so its process does not show whether they still play.
        load_end_time = time.monotonic() + options.duration
        time.sleep(WARMUP_S)
        start_time = time.monotonic()
        replacements = list(itertools.product(range(1, REPLACEMENT_COUNT + 1), sites))
        for index, (generation, site) in enumerate(replacements):
            fleet.replace_edge(site, generation)
            if time.monotonic() > load_end_time or load.poll() is not None:
                raise TimeoutError(f"the load ended during replacement {index + 1} of {len(replacements)}; "
                                   f"raise --duration from {options.duration}")
        print(f"{len(sites)} edges were replaced {REPLACEMENT_COUNT} times in {time.monotonic() - start_time:.1f} s")
        is_directory_current = set(fleet.get_edge_statuses()) == {f"{site['site_id']}-{REPLACEMENT_COUNT}"
                                                                  for site in sites}
        load.wait(options.duration + TIMEOUT_S)
    report = fleet.evaluate_history()
    cancellations = count_cancellations(options.output / "load/history")

    print(f"cancellations: {dict(cancellations)}\nonly the last edges are listed: {is_directory_current}")
    has_gate_failed = report["ungated_switch_count"] or cancellations["similarity_below_threshold"]
    return 0 if check_report(report) and is_directory_current and not has_gate_failed else 1


if __name__ == "__main__":
    sys.exit(main())
