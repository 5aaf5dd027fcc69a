"""Checks a backend's databases of an AuditedGame. It uses nothing of the product or of the example backend."""

import struct
import zlib
from collections.abc import Iterable, Mapping, Sequence

EVENT = struct.Struct("<QQIHH")  # number, value, previous_crc, kind, detail
ECHO_COMMAND = struct.Struct("<BBQ")  # 1, event_count, value
ECHO_KIND, TAP_KIND = 1, 3
EventRow = tuple[int, int, bytes]  # sequence, tick, payload
CommandRow = tuple[bytes, int | None]  # payload, acknowledged tick


def find_violation(events: Iterable[EventRow], commands: Mapping[str, Sequence[CommandRow]]) -> str | None:
    """Returns the first violation. Each producer's last command must have been submitted after the last fault: the
    rules chain their events, so its event then proves that all earlier ones are those of the surviving history."""
    rows = {ord(producer[-1]): producer_rows for producer, producer_rows in commands.items()}
    applied_counts = dict.fromkeys(rows, 0)
    crc = 0
    for expected_number, (sequence, tick, payload) in enumerate(events, 1):
        number, value, previous_crc, kind, producer = EVENT.unpack_from(payload)
        if (sequence, number, previous_crc) != (expected_number, expected_number, crc):
            return f"event {expected_number} does not follow its predecessor"
        crc = zlib.crc32(struct.pack("<Q", tick) + payload)
        if kind == ECHO_KIND:
            index = applied_counts[producer]
            applied_counts[producer] += 1
            if index >= len(rows[producer]) or ECHO_COMMAND.unpack(rows[producer][index][0])[2] != value:
                return f"command {index + 1} of {chr(producer)} is lost, repeated or out of order"
            if rows[producer][index][1] not in (None, tick):
                return f"command {index + 1} of {chr(producer)} has another tick than its reply"
    return next((f"command {count + 1} of {chr(producer)} is lost"
                 for producer, count in applied_counts.items() if count < len(rows[producer])), None)
