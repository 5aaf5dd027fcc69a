"""Players who ride between the sites, tap, log out, restart and get revoked. They stop at the end of standard input.

Usage: player_process.py DIRECTORY LIBRARY SEED ACCOUNT_ID...
"""

import ctypes
import itertools
import math
import random
import sys
import threading
import time
import tomllib
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from client_handle import ClientHandle
from client_probe import LATCH_TIME_NS, REFRESH_INTERVAL_NS
from recorded_api import RecordedApi
from recording import Recorder, Row, run_until_end_of_input

METERS_PER_DEGREE = 111_320
SPEED_M_PER_S = 20
# For how long a player waits for the end of a handle that is replaced or revoked.
END_TIMEOUT_S = 20


class Player:
    def __init__(self, directory: Path, library: ctypes.CDLL, recorder: Recorder, seed: int, account_id: int) -> None:
        self.library, self.recorder, self.account_id = library, recorder, account_id
        self.api = RecordedApi(directory, recorder)
        self.random = random.Random(f"{seed}/{account_id}")
        self.handle_ids = itertools.count(account_id * 10_000)
        self.handles: list[ClientHandle] = []
        self.site_positions = [(edge["latitude"], edge["longitude"])
                               for edge in tomllib.loads((directory / "cluster.toml").read_text())["edge"]]
        self.position = self.destination = self.random.choice(self.site_positions)
        # A player without inputs loses nothing in a restore of a backup that has its join, so it must continue.
        self.is_idle = account_id % 6 == 0
        self.inputs_per_s = self.random.choice([1, 3, 10, 40])
        self.refresh_index = time.monotonic_ns() // REFRESH_INTERVAL_NS
        self.phase_ns = self.random.randrange(REFRESH_INTERVAL_NS)
        self.executor = ThreadPoolExecutor(1)

    def advance_position(self) -> None:
        step = SPEED_M_PER_S / 60 / METERS_PER_DEGREE
        if (distance := math.dist(self.position, self.destination)) < step:
            self.destination = self.random.choice(self.site_positions)
        else:
            self.position = (self.position[0] + (self.destination[0] - self.position[0]) * step / distance,
                             self.position[1] + (self.destination[1] - self.position[1]) * step / distance)

    def send_inputs(self, handle: ClientHandle) -> None:
        burst_count = 40 if self.random.random() < 0.001 else 0
        for _ in range(burst_count + (self.random.random() < self.inputs_per_s / 60)):
            north_cm, east_cm = (round((value - origin) * METERS_PER_DEGREE * 100)
                                 for value, origin in zip(self.position, self.site_positions[0]))
            handle.send_input(east_cm, north_cm, self.random.randbytes(self.random.choice([0, 0, 0, 16, 112])))

    def play_refresh(self) -> None:
        self.refresh_index = max(self.refresh_index + 1, time.monotonic_ns() // REFRESH_INTERVAL_NS)
        display_time_ns = self.refresh_index * REFRESH_INTERVAL_NS + self.phase_ns
        time.sleep(max(0, display_time_ns - LATCH_TIME_NS - time.monotonic_ns()) / 1e9)
        self.advance_position()
        for handle in list(self.handles):
            if self.refresh_index % 30 == 0:
                handle.set_position(*self.position)
            if not self.is_idle:
                self.send_inputs(handle)
            handle.refresh_display(display_time_ns)
            if handle.end_reason:
                self.destroy_handle(handle)

    def play_until_ended(self, handle: ClientHandle, timeout_s: float, stop_event: threading.Event) -> None:
        deadline_s = time.monotonic() + timeout_s
        while not handle.end_reason and time.monotonic() < deadline_s and not stop_event.is_set():
            self.play_refresh()

    def connect_handle(self, login: Row) -> ClientHandle:
        self.handles.append(ClientHandle(self.library, self.recorder, next(self.handle_ids), self.account_id, login))
        self.handles[-1].set_position(*self.position)
        return self.handles[-1]

    def destroy_handle(self, handle: ClientHandle) -> None:
        self.handles.remove(handle)
        handle.destroy()

    def call_api(self, row_type: str, path: str, request: Row) -> Row:
        """The handles keep playing during the call."""
        future: Future[Row] = self.executor.submit(self.api.call_api, row_type, path, request,
                                                   session_id=int(request.get("session_id", 0)))
        while not future.done():
            self.play_refresh()
        return future.result()

    def issue_credentials(self, **request: object) -> Row:
        return self.call_api("login", "/v1/credentials", {"account_id": self.account_id, "latitude": self.position[0],
                                                          "longitude": self.position[1], **request})

    def revoke_session(self, handle: ClientHandle, login: Row, stop_event: threading.Event) -> None:
        """Then tries to renew the revoked credentials, and to play with them."""
        self.call_api("revocation", "/v1/sessions/close", {"session_id": login["session_id"]})
        self.issue_credentials(session_id=login["session_id"])
        self.play_until_ended(handle, END_TIMEOUT_S, stop_event)
        self.play_until_ended(self.connect_handle(login), 3, stop_event)

    def play_session(self, stop_event: threading.Event) -> None:
        login = self.issue_credentials()
        handle = self.connect_handle(login)
        while not stop_event.is_set():
            self.play_until_ended(handle, 90 if self.is_idle else self.random.choice([0.1, 1, 5, 10, 20, 40]),
                                  stop_event)
            action = self.random.choice(["continue", "continue", "restart", "restart", "revoke", "log_out"])
            if handle.end_reason == "session_rolled_back":
                handle = self.connect_handle(login)
            elif handle.end_reason or action == "log_out":
                break
            elif action == "revoke":
                self.revoke_session(handle, login, stop_event)
                break
            elif action == "restart" and handle.frame_count:
                previous_handle, handle = handle, self.connect_handle(login)
                self.play_until_ended(previous_handle, END_TIMEOUT_S, stop_event)
        for handle in list(self.handles):
            self.destroy_handle(handle)

    def play_sessions(self, stop_event: threading.Event) -> None:
        while not stop_event.is_set():
            self.play_session(stop_event)


def main() -> None:
    directory, library = Path(sys.argv[1]), ctypes.CDLL(sys.argv[2])
    seed, *account_ids = map(int, sys.argv[3:])
    recorder, stop_event = Recorder(directory, f"players-{account_ids[0]}"), threading.Event()
    players = [Player(directory, library, recorder, seed, account_id) for account_id in account_ids]
    run_until_end_of_input([partial(player.play_sessions, stop_event) for player in players], stop_event)


if __name__ == "__main__":
    main()
