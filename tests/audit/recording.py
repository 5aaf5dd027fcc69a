"""Writes a run's record: one file of JSON lines per process, whose rows have a type and a monotonic time."""

import json
import os
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

Row = dict[str, Any]


class Recorder:
    """Any thread may write."""

    def __init__(self, directory: Path, name: str) -> None:
        self.file = open(directory / "record" / f"{name}.jsonl", "ab", buffering=0)

    def write_row(self, row_type: str, **fields: object) -> None:
        self.file.write(json.dumps({"type": row_type, "time_s": time.monotonic(), **fields}).encode() + b"\n")


def start_threads(functions: Iterable[Callable[[], object]]) -> list[threading.Thread]:
    """An exception in a thread ends the process with status 2, since its record is then incomplete."""
    def run_function(function: Callable[[], object]) -> None:
        try:
            function()
        except Exception:
            traceback.print_exc()
            sys.stderr.flush()
            os._exit(2)

    threads = [threading.Thread(target=run_function, args=(function,), daemon=True) for function in functions]
    for thread in threads:
        thread.start()
    return threads


def run_until_end_of_input(functions: Iterable[Callable[[], object]], stop_event: threading.Event) -> None:
    threads = start_threads(functions)
    sys.stdin.read()
    stop_event.set()
    for thread in threads:
        thread.join()
