#!/usr/bin/python3
"""Kills an edge during a generated rush hour on this machine, and looks up its players in Chromium a minute later.

It takes the least loaded edge with at least 28 players. Exits with 1 unless the dashboard shows the freeze of each
player whom the load generator saw recover from that edge, with the edge and the cause.
"""

import argparse
import csv
import re
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from rolling_upgrade import Upgrade
from rules_rollout import TIMEOUT_S, parse_options, wait_until

PLAYER_COUNT_MIN = 28
KILL_TIME_S = 10
COMPLAINT_DELAY_S = 60


def list_recovered_sessions(directory: Path, site_id: str) -> set[int]:
    """A session's id is 1 plus its player's index."""
    with open(directory / "scenario/waypoints.csv", newline="") as file:
        player_ids = list(dict.fromkeys(row["player_id"] for row in csv.DictReader(file)))
    return {1 + player_ids.index(row["player_id"]) for path in directory.glob("load/history/handovers*.csv")
            for row in csv.DictReader(path.read_text().splitlines())
            if (row["kind"], row["outcome"], row["source_site_id"]) == ("recovery", "completed", site_id)}


def look_up_session(browser: Any, session_id: int) -> str:
    """Returns the text of the timeline's rows."""
    field = browser.find_element("id", "timeline-id")
    field.clear()
    field.send_keys(f"{session_id}\n")
    wait_until(lambda: f"Session {session_id} at" in browser.find_element("id", "timeline-status").text)
    return str(browser.execute_script(
        "return [...document.querySelectorAll('#timeline tr')].map((row) => row.textContent).join('\\n')"))


def main() -> int:
    sys.path.append(str(Path(__file__).parents[1] / "tests/operations"))
    from browser import start_browser

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="Such as build/release/bin/twinrender")
    options = parse_options(parser, KILL_TIME_S + COMPLAINT_DELAY_S)
    with ExitStack() as cleanup:
        cluster = Upgrade(options.program.resolve(), options.output, cleanup)
        cluster.start_cluster(options.players, options.duration)
        cluster.adopt_edges()
        load = cluster.start_load("lookup", "--first-session-id", 1)
        time.sleep(KILL_TIME_S)
        player_counts = {site_id: status["statistics"]["instance_count"] - status["statistics"]["twin_count"]
                         for site_id, status in cluster.get_edge_statuses().items()}
        player_count, site_id = min((count, id) for id, count in player_counts.items() if count >= PLAYER_COUNT_MIN)
        cluster.edges[site_id].kill()
        time.sleep(COMPLAINT_DELAY_S)
        load.wait(options.duration + TIMEOUT_S)

        cluster.start_process("dashboard", "dashboard")
        url = wait_until(lambda: re.search(r"http://\S+#\w+", (options.output / "dashboard.log").read_text()))[0]
        browser = start_browser(options.output.resolve() / "profile")
        cleanup.callback(browser.quit)
        browser.get(url)
        session_ids = list_recovered_sessions(options.output, site_id)
        start_time = time.monotonic()
        texts = {session_id: look_up_session(browser, session_id) for session_id in sorted(session_ids)}
        lookup_time_s = (time.monotonic() - start_time) / max(len(texts), 1)
    unexplained_ids = [session_id for session_id, text in texts.items()
                       if not re.search(rf"freeze{re.escape(site_id)}[\d,]+ msedge_failed", text)]
    for session_id in unexplained_ids[:3]:
        print(f"session_id={session_id}:", *(row for row in texts[session_id].splitlines() if site_id in row), sep="\n")
    print(f"{site_id} had {player_count} players, and {len(session_ids)} recovered. {len(unexplained_ids)} lack the "
          f"freeze or its cause. A lookup took {lookup_time_s:.2f} s, with the typing.")
    return 1 if unexplained_ids or not session_ids else 0


if __name__ == "__main__":
    sys.exit(main())
