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
        start_s = time.monotonic()
        try:
            if path == "/v1/events":
                reply = self.send_request("GET", f"{path}?{urllib.parse.urlencode(request)}", None, RETRY_TIME_S)
            else:
                reply = self.send_request("POST", path, json.dumps(request).encode(), RETRY_TIME_S)
        except ApiError as error:
            if error.status != 409:
                raise
            reply = error.body
        self.recorder.write_row(row_type, start_s=start_s, reply=reply, node=self.connections[0].host, **fields)
        return reply
