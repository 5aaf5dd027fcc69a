"""Reads the Prometheus metrics of a node."""

import http.client
from contextlib import closing


def fetch_metrics(address: str) -> dict[str, float]:
    """Returns a node's metrics by name, without the prefix "twinrender_". Returns none if it does not answer."""
    try:
        with closing(http.client.HTTPConnection(address, timeout=0.5)) as connection:
            connection.request("GET", "/metrics")
            lines = connection.getresponse().read().decode().splitlines()
    except (OSError, http.client.HTTPException):
        return {}
    samples = (line.removeprefix("twinrender_").rsplit(" ", 1) for line in lines if line.startswith("twinrender_"))
    return {name: float(value) for name, value in samples}
