"""Calls the backend API of any logic node, and repeats a request at the next node until one answers."""

import http.client
import json
import socket
import ssl
import time
import urllib.parse
from pathlib import Path
from typing import Any

Json = dict[str, Any]
# Every logic node has the same certificate, which has this name.
SERVER_NAME = "logic"


class ApiError(Exception):
    """A refusal that repeating the request cannot change. body is the JSON of a status 409, and otherwise empty."""

    def __init__(self, status: int, text: str) -> None:
        super().__init__(f"status {status}: {text}")
        self.status = status
        self.body: Json = json.loads(text) if status == 409 else {}


class LogicConnection(http.client.HTTPConnection):
    def __init__(self, address: str, context: ssl.SSLContext, timeout_s: float) -> None:
        super().__init__(address, timeout=timeout_s)
        self.context = context

    def connect(self) -> None:
        tcp_socket = socket.create_connection((self.host, self.port), self.timeout)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.sock = self.context.wrap_socket(tcp_socket, server_hostname=SERVER_NAME)


class ApiClient:
    """Needs authority.pem and backend_secret in keys_directory. Use one object per thread."""

    def __init__(self, addresses: list[str], keys_directory: Path, timeout_s: float = 4.0) -> None:
        context = ssl.create_default_context(cafile=keys_directory / "authority.pem")
        self.connections = [LogicConnection(address, context, timeout_s) for address in addresses]
        self.headers = {"Authorization": "Bearer " + (keys_directory / "backend_secret").read_text().strip(),
                        "Content-Type": "application/json"}

    def get_json(self, path: str, parameters: Json) -> Json:
        return self.send_request("GET", f"{path}?{urllib.parse.urlencode(parameters)}", None)

    def post_json(self, path: str, body: Json) -> Json:
        return self.send_request("POST", path, json.dumps(body).encode())

    def send_request(self, method: str, path: str, body: bytes | None, retry_time_s: float = 30.0) -> Json:
        """Every request of the API is safe to repeat."""
        deadline = time.monotonic() + retry_time_s
        while True:
            connection = self.connections[0]
            try:
                connection.request(method, path, body, self.headers)
                response = connection.getresponse()
                text = response.read().decode()
                if response.status == 200:
                    return dict(json.loads(text))
                if response.status != 503:
                    raise ApiError(response.status, text)
            except ssl.SSLCertVerificationError:
                raise
            except (OSError, http.client.HTTPException) as error:
                text = repr(error)
            connection.close()
            if time.monotonic() > deadline:
                raise TimeoutError(f"no logic node has answered {method} {path} for {retry_time_s} s: {text}")
            self.connections.append(self.connections.pop(0))
            time.sleep(0.02)
