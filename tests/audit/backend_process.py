"""A backend that follows docs/backend.md, and records its calls. It stops at the end of its standard input.

Usage: backend_process.py DIRECTORY SEED ACCOUNT_COUNT COMMANDS_PER_S
"""

import base64
import random
import sys
import threading
import time
import zlib
from functools import partial
from pathlib import Path

from layouts import COMMAND, READER_NAMES
from recorded_api import RecordedApi
from recording import Recorder, Row, run_until_end_of_input

PRODUCER_IDS = (1, 2, 3)
BATCH_COMMAND_COUNT_MAX = 100
# Commands also address as many accounts that never log in.
ACCOUNT_RANGE_FACTOR = 2


class Producer:
    def __init__(self, api: RecordedApi, producer_id: int, seed: int, account_count: int) -> None:
        self.api, self.producer_id, self.account_count = api, producer_id, account_count
        self.random = random.Random(f"{seed}/{producer_id}")
        self.payloads: list[bytes] = []
        self.next_sequence = 1
        self.last_tick = 0

    def create_commands(self, count: int) -> None:
        for _ in range(count):
            account_id = self.random.randint(1, ACCOUNT_RANGE_FACTOR * self.account_count)
            padding = self.random.randbytes(self.random.choice([0, 0, 0, 20, 1000]))
            self.payloads.append(COMMAND.pack(account_id, self.producer_id, len(self.payloads) + 1) + padding)

    def submit_batch(self, first_sequence: int, count: int) -> Row:
        payloads = self.payloads[first_sequence - 1:first_sequence - 1 + count]
        request = {"producer": f"p{self.producer_id}", "first_sequence": first_sequence,
                   "payloads": [base64.b64encode(payload).decode() for payload in payloads]}
        reply = self.api.call_api("batch", "/v1/commands", request, producer_id=self.producer_id,
                                  first_sequence=first_sequence, crcs=[zlib.crc32(payload) for payload in payloads])
        self.next_sequence = reply.get("next_sequence", self.next_sequence)
        self.last_tick = max([self.last_tick, *filter(None, reply.get("ticks", []))])
        return reply

    def submit_commands(self) -> None:
        """Also repeats confirmed commands, in other batches than the original ones, and sends empty batches."""
        while self.next_sequence <= len(self.payloads):
            repeat_count = self.random.choice([0, 0, 0, 0, 1, 30])
            self.submit_batch(max(1, self.next_sequence - repeat_count), BATCH_COMMAND_COUNT_MAX)
        if self.random.random() < 0.1:
            self.submit_batch(1, 0)

    def run_until_stopped(self, commands_per_s: float, stop_event: threading.Event) -> None:
        start_s = time.monotonic()
        while not stop_event.wait(0.02):
            self.create_commands(int((time.monotonic() - start_s) * commands_per_s) - len(self.payloads))
            self.submit_commands()
        self.create_commands(1)
        self.submit_commands()


class Reader:
    def __init__(self, api: RecordedApi, name: str, seed: int) -> None:
        self.api, self.name, self.random = api, name, random.Random(f"{seed}/{name}")
        self.cursor = ""
        self.last_tick = 0
        self.acknowledgement_time_s = 0.0
        # The first cursor precedes every acknowledgement.
        while not self.cursor:
            self.read_page()

    def read_page(self) -> None:
        """It discards some pages, as a backend does that crashes before its transaction commits."""
        is_stored = self.random.random() < 0.9
        request: Row = {"wait_ms": 200, "limit": self.random.choice([7, 10000, 10000])}
        page = self.api.call_api("page", "/v1/events", request | ({"cursor": self.cursor} if self.cursor else {}),
                                 reader=self.name, is_stored=is_stored)
        if is_stored and "error" not in page:
            self.cursor = page["cursor"]
            self.last_tick = page["events"][-1]["tick"] if page["events"] else self.last_tick

    def read_and_acknowledge(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.01):
            self.read_page()
            if time.monotonic() > self.acknowledgement_time_s + 1:
                self.api.call_api("acknowledgement", "/v1/events/acknowledge", {"cursor": self.cursor})
                self.acknowledgement_time_s = time.monotonic()

    def read_slowly(self, stop_event: threading.Event) -> None:
        """It misses the events that the other reader acknowledges meanwhile."""
        while not stop_event.wait(self.random.choice([0.1, 0.5, 2])):
            self.read_page()


def main() -> None:
    directory = Path(sys.argv[1])
    seed, account_count, commands_per_s = map(int, sys.argv[2:])
    recorder, stop_event = Recorder(directory, "backend"), threading.Event()
    producers = [Producer(RecordedApi(directory, recorder), id, seed, account_count) for id in PRODUCER_IDS]
    reader, slow_reader = (Reader(RecordedApi(directory, recorder), name, seed) for name in READER_NAMES)
    run_until_end_of_input([
        partial(reader.read_and_acknowledge, stop_event), partial(slow_reader.read_slowly, stop_event),
        *(partial(producer.run_until_stopped, commands_per_s / len(producers), stop_event) for producer in producers)],
        stop_event)
    # The last commands follow the last fault, so their events identify the surviving history.
    while reader.last_tick < max(producer.last_tick for producer in producers):
        reader.read_page()


if __name__ == "__main__":
    main()
