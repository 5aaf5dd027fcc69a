"""One player on the client library's C API, which rides east along the equator and times its calls."""

import ctypes
import json
import subprocess
import time
from pathlib import Path

REFRESH_INTERVAL_NS = 1_000_000_000 // 60
LATCH_TIME_NS = 2_000_000


class Site(ctypes.Structure):
    _fields_ = [("id", ctypes.c_char_p), ("latitude", ctypes.c_double), ("longitude", ctypes.c_double),
                ("address", ctypes.c_char_p)]


class FrameFormat(ctypes.Structure):
    _fields_ = [("width", ctypes.c_uint32), ("height", ctypes.c_uint32), ("has_alpha", ctypes.c_bool)]


class Settings(ctypes.Structure):
    _fields_ = [("credentials", ctypes.c_char_p), ("sites", ctypes.POINTER(Site)), ("site_count", ctypes.c_size_t),
                ("compatibility_id", ctypes.c_uint64), ("frame_format", FrameFormat), ("codec", ctypes.c_char_p),
                ("decode_frame", ctypes.c_void_p), ("get_time_ns", ctypes.c_void_p), ("user_data", ctypes.c_void_p),
                ("join_payload", ctypes.c_void_p), ("join_payload_size", ctypes.c_size_t)]


def load_settings(program: Path, config_path: Path) -> Settings:
    values = json.loads(subprocess.check_output([program, "client-settings", "--config", config_path]))
    sites = [Site(site["id"].encode(), site["latitude"], site["longitude"], site["address"].encode())
             for site in values["sites"]]
    return Settings(subprocess.check_output([program, "token", "issue", "--config", config_path]),
                    (Site * len(sites))(*sites), len(sites), int(values["compatibility_id"]),
                    FrameFormat(**values["frame_format"]), values["codec"].encode())


def measure_get_frame_us(program: Path, library_path: Path, run_directory: Path, run: subprocess.Popen[bytes],
                         degrees_per_s: float, duration_s: float) -> list[float]:
    """Joins the cluster of a starting `twinrender run`, and returns the duration of each call that gave a frame."""
    while run.poll() is None and not any(run_directory.rglob("loadgen-*")):
        time.sleep(0.1)
    settings = load_settings(program, next(run_directory.rglob("cluster.toml")))
    library = ctypes.CDLL(str(library_path))
    client = ctypes.c_void_p()
    if (result := library.twinrender_client_connect(ctypes.byref(settings), ctypes.byref(client))) != 0:
        raise RuntimeError(f"twinrender_client_connect returned {result}")
    pixels = ctypes.create_string_buffer(library.twinrender_get_frame_size(settings.frame_format))
    durations_us = []
    first_display_ns = time.monotonic_ns() + REFRESH_INTERVAL_NS
    for index in range(round(60 * duration_s)):
        display_ns = first_display_ns + index * REFRESH_INTERVAL_NS
        time.sleep(max(0, display_ns - LATCH_TIME_NS - time.monotonic_ns()) / 1e9)
        start_ns = time.monotonic_ns()
        if library.twinrender_client_get_frame(client, ctypes.c_int64(display_ns), pixels,
                                               ctypes.c_size_t(len(pixels)), None) == 0:
            durations_us.append((time.monotonic_ns() - start_ns) / 1000)
        if index % 30 == 0:
            library.twinrender_client_set_position(client, ctypes.c_double(0),
                                                   ctypes.c_double(degrees_per_s * index / 60))
    library.twinrender_client_destroy(client)
    return durations_us
