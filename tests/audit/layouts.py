"""The binary layouts of the audit game in programs/."""

import struct
import zlib
from enum import IntEnum
from typing import NamedTuple

POSITION = struct.Struct("<ii")  # east_cm, north_cm
INPUT = struct.Struct("<iiII")  # position, handle_id, sequence
COMMAND = struct.Struct("<QII")  # account_id, producer_id, sequence
EVENT = struct.Struct("<QQB?BxIQQII")
FRAME = struct.Struct("<10Q")
# Only the first one acknowledges events.
READER_NAMES = ("main", "slow")


class EventKind(IntEnum):
    OPEN = 1
    INPUT = 2
    CLOSE = 3
    COMMAND = 4


class Event(NamedTuple):
    id: int
    previous_id: int
    tick: int
    kind: int
    has_new_rules: bool
    migration_count: int
    payload_crc: int
    session_id: int
    account_id: int
    source_id: int
    sequence: int


class FramePixels(NamedTuple):
    tick: int
    state_tick: int
    content_version: int
    session_id: int
    account_id: int
    avatar_event_id: int
    input_event_id: int
    command_event_id: int
    neighbor_session_id: int
    neighbor_event_id: int


def get_event_number(event_id: int) -> int:
    return event_id >> 32


def decode_event(payload: bytes) -> Event:
    fields = EVENT.unpack(payload)
    return Event((get_event_number(fields[0]) + 1) << 32 | zlib.crc32(payload), *fields)
