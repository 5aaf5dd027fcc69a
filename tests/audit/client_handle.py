"""A handle of the client library's C API, which records everything that it sends and gets."""

import ctypes
import time
import zlib
from ctypes import byref, c_char, c_double, c_int, c_int64, c_size_t, c_uint8, c_uint16, c_uint32, c_uint64

from client_probe import FrameFormat, Settings, Site
from layouts import FRAME, INPUT, POSITION
from recording import Recorder, Row

EVENT_NAMES = {1: "input_acknowledged", 2: "join", 3: "handover", 4: "recovery", 5: "join_refused",
               6: "session_expired", 8: "frames_stopped", 9: "frames_resumed", 10: "session_started",
               11: "state_corrected"}
QUEUE_FULL, SESSION_CLOSED = -7, -8


class Frame(ctypes.Structure):
    _fields_ = [("tick", c_uint64), ("state_tick", c_uint64), ("input_sequence", c_uint64), ("epoch", c_uint32),
                ("pose", c_uint16 * 7), ("pose_time_ns", c_int64), ("receive_time_ns", c_int64),
                ("site_id", c_char * 129)]


class Cue(ctypes.Structure):
    _fields_ = [("id", c_uint64), ("tick", c_uint64), ("size", c_uint32), ("data", c_uint8 * 1024)]


class ClientEvent(ctypes.Structure):
    _fields_ = [("type", c_int), ("input_sequence", c_uint64), ("tick", c_uint64), ("freeze_ns", c_int64),
                ("outcome", c_char * 16), ("reason", c_char * 32), ("site_id", c_char * 129)]


class ClientHandle:
    """login is a reply of /v1/credentials."""

    def __init__(self, library: ctypes.CDLL, recorder: Recorder, handle_id: int, account_id: int, login: Row) -> None:
        self.library, self.recorder, self.handle_id = library, recorder, handle_id
        self.input_count = self.acknowledged_count = self.frame_count = 0
        self.end_reason = ""
        sites = [Site(site["id"].encode(), site["latitude"], site["longitude"], site["address"].encode())
                 for site in login["sites"]]
        join_payload = ctypes.create_string_buffer(POSITION.size + 1)
        settings = Settings(login["credentials"].encode(), (Site * len(sites))(*sites), len(sites),
                            int(login["compatibility_id"]), FrameFormat(**login["frame_format"]),
                            login["codec"].encode(), join_payload=ctypes.addressof(join_payload),
                            join_payload_size=len(join_payload))
        self.pixels = ctypes.create_string_buffer(library.twinrender_get_frame_size(settings.frame_format))
        self.client = ctypes.c_void_p()
        self.write_row("connect", account_id=account_id, session_id=int(login["session_id"]))
        if (result := library.twinrender_client_connect(byref(settings), byref(self.client))) != 0:
            raise RuntimeError(f"twinrender_client_connect returned {result}")

    def write_row(self, row_type: str, **fields: object) -> None:
        self.recorder.write_row(row_type, handle_id=self.handle_id, **fields)

    def call_function(self, name: str, *arguments: object) -> bool:
        """Returns whether the result is TWINRENDER_OK."""
        result = getattr(self.library, f"twinrender_client_{name}")(self.client, *arguments)
        if result < 0 and result not in (QUEUE_FULL, SESSION_CLOSED):
            raise RuntimeError(f"twinrender_client_{name} returned {result} for handle_id={self.handle_id}")
        return bool(result == 0)

    def set_position(self, latitude: float, longitude: float) -> None:
        self.call_function("set_position", c_double(latitude), c_double(longitude))

    def send_input(self, east_cm: int, north_cm: int, padding: bytes) -> None:
        payload = INPUT.pack(east_cm, north_cm, self.handle_id, self.input_count + 1) + padding
        sequence = c_uint64()
        if self.call_function("send_input", payload, c_size_t(len(payload)), byref(sequence)):
            self.input_count += 1
            self.write_row("input", sequence=sequence.value, crc=zlib.crc32(payload))

    def refresh_display(self, display_time_ns: int) -> None:
        frame, cue, event = Frame(), Cue(), ClientEvent()
        self.call_function("set_pose", byref((c_uint16 * 7)(time.monotonic_ns() >> 20 & 0xFFFF, 0, 0, 16384)))
        if self.call_function("get_frame", c_int64(display_time_ns), self.pixels, c_size_t(len(self.pixels)),
                              byref(frame)):
            self.frame_count += 1
            cues = []
            while self.call_function("poll_cue", byref(cue)):
                cues.append((cue.id, cue.tick, int.from_bytes(bytes(cue.data[:cue.size]), "little")))
            self.write_row("frame", tick=frame.tick, state_tick=frame.state_tick, epoch=frame.epoch, cues=cues,
                           input_sequence=frame.input_sequence, site_id=frame.site_id.decode(),
                           pixels=FRAME.unpack_from(self.pixels))
        while self.call_function("poll_event", byref(event)):
            name = EVENT_NAMES.get(event.type)
            if name == "input_acknowledged":
                self.acknowledged_count += 1
                self.write_row(name, sequence=event.input_sequence, tick=event.tick)
            elif name:
                self.write_row(name, outcome=event.outcome.decode(), reason=event.reason.decode(),
                               site_id=event.site_id.decode(), freeze_s=event.freeze_ns / 1e9)
            if name == "session_expired":
                self.end_reason = event.reason.decode()

    def destroy(self) -> None:
        self.write_row("destroy")
        self.library.twinrender_client_destroy(self.client)
