#!/usr/bin/env python3
"""The backend of the example game: it logs players in, spawns raids, bans accounts and stores catches in SQLite."""

import argparse
import json
import sqlite3
import struct
import sys
import time
import tomllib
from pathlib import Path

from api_client import ApiClient, ApiError
from world_store import CommandWriter, Event, EventReader, open_database

# The layouts of lantern_rules.h.
RAID_COMMAND = struct.Struct("<Qii")
BAN_COMMAND = struct.Struct("<Q")
CATCH_EVENT = struct.Struct("<QQ")


def store_catches(client: ApiClient, database: sqlite3.Connection) -> None:
    def store_events(events: list[Event]) -> None:
        for event in events:
            account_id, raid_id = CATCH_EVENT.unpack(event.payload)
            # SQLite's integers are signed.
            database.execute("INSERT INTO catches VALUES (?, ?, ?, ?)",
                             (event.sequence, event.tick, str(account_id), str(raid_id)))

    def revert_events(first_sequence: int) -> None:
        database.execute("DELETE FROM catches WHERE sequence >= ?", (first_sequence,))

    writer = CommandWriter(client, database, "raids")
    reader = EventReader(client, database, store_events, revert_events)
    acknowledgement_time = 0.0
    while True:
        if reader.read_events():
            writer.submit_commands()
        if time.monotonic() > acknowledgement_time:
            reader.acknowledge_events()
            acknowledgement_time = time.monotonic() + 1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path, help="the cluster's configuration; raids.db is created beside it")
    commands = parser.add_subparsers(dest="command", required=True)
    login = commands.add_parser("login", help="print a player's credentials and settings")
    login.add_argument("account_id", type=int)
    login.add_argument("latitude", type=float)
    login.add_argument("longitude", type=float)
    raid = commands.add_parser("raid", help="spawn a raid")
    raid.add_argument("raid_id", type=int)
    raid.add_argument("east_cm", type=int)
    raid.add_argument("north_cm", type=int)
    commands.add_parser("ban", help="close an account's sessions, also later ones").add_argument("account_id", type=int)
    commands.add_parser("kick", help="close a session and revoke its token").add_argument("session_id")
    commands.add_parser("serve", help="store the catches until it is interrupted")
    commands.add_parser("catches", help="print the tick, account and raid of each stored catch")
    return parser.parse_args()


def run_command(arguments: argparse.Namespace) -> None:
    config = tomllib.loads(arguments.config.read_text())
    addresses = [node["backend_address"] for node in config["logic"] if "backend_address" in node]
    if not addresses:
        sys.exit(f"error: no [[logic]] table of {arguments.config} has a backend_address")
    client = ApiClient(addresses, arguments.config.parent / config["keys_directory"])
    database = open_database(arguments.config.parent / "raids.db")
    database.execute("CREATE TABLE IF NOT EXISTS catches"
                     " (sequence INTEGER PRIMARY KEY, tick INTEGER, account_id TEXT, raid_id TEXT)")
    if arguments.command == "login":
        print(json.dumps(client.post_json("/v1/credentials", {
            key: getattr(arguments, key) for key in ("account_id", "latitude", "longitude")}), indent=2))
    elif arguments.command == "kick":
        print(json.dumps(client.post_json("/v1/sessions/close", {"session_id": arguments.session_id})))
    elif arguments.command == "serve":
        store_catches(client, database)
    elif arguments.command == "catches":
        for row in database.execute("SELECT tick, account_id, raid_id FROM catches ORDER BY sequence"):
            print(*row)
    else:
        writer = CommandWriter(client, database, "raids")
        writer.add_commands([BAN_COMMAND.pack(arguments.account_id) if arguments.command == "ban" else
                             RAID_COMMAND.pack(arguments.raid_id, arguments.east_cm, arguments.north_cm)])
        writer.submit_commands()
        print("applied at tick", *database.execute("SELECT tick FROM commands ORDER BY sequence DESC").fetchone())


if __name__ == "__main__":
    try:
        run_command(parse_arguments())
    except (ApiError, OSError, struct.error) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        pass
