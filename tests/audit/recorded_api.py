"""Calls the backend API at random logic nodes, and records each call."""

import json
import random
import time
import tomllib
import urllib.parse
from pathlib import Path

from api_client import ApiClient, ApiError
from recording import Recorder, Row

# It is below the 2 s after which a node answers 503, so many requests are repeated while they are still in flight.
REQUEST_TIMEOUT_S = 0.7
RETRY_TIME_S = 120


class RecordedApi(ApiClient):
    def __init__(self, directory: Path, recorder: Recorder) -> None:
        config = tomllib.loads((directory / "cluster.toml").read_text())
        super().__init__([node["backend_address"] for node in config["logic"]], directory / "keys", REQUEST_TIMEOUT_S)
        self.recorder = recorder

    def call_api(self, row_type: str, path: str, request: Row, **fields: object) -> Row:
        """Returns the reply, which has an error after a status 409. The row omits the request, but has the fields."""
        if random.random() < 0.2:
            random.shuffle(self.connections)
        start_s, attempt_count = time.monotonic(), 1
        while (reply := self.try_request(path, request)) is None:
            if time.monotonic() > start_s + RETRY_TIME_S:
                raise TimeoutError(f"no logic node has answered path={path} for {RETRY_TIME_S} s")
            self.connections.append(self.connections.pop(0))
            attempt_count += 1
            time.sleep(0.02)
        self.recorder.write_row(row_type, start_s=start_s, reply=reply, node=self.connections[0].host,
                                attempt_count=attempt_count, **fields)
        return reply

    def try_request(self, path: str, request: Row) -> Row | None:
        """Returns None if the first node does not answer, or answers with status 503."""
        try:
            if path == "/v1/events":
                return self.send_request("GET", f"{path}?{urllib.parse.urlencode(request)}", None, retry_time_s=0)
            return self.send_request("POST", path, json.dumps(request).encode(), retry_time_s=0)
        except TimeoutError:
            return None
        except ApiError as error:
            if error.status != 409:
                raise
            return error.body
