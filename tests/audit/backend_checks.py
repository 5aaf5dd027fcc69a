"""The promises of docs/backend.md on commands and logins. Each function's docstring states its promise."""

import itertools

from layouts import EventKind
from run_record import Cases, RunRecord

# It outlasts an outage of the audit.
CLOSE_TICK_COUNT_MAX = 600


def check_command_order(record: RunRecord) -> Cases:
    """The rules get each command exactly once, unchanged and in its producer's order, also after a restore."""
    crcs = {(row["producer_id"], sequence): crc
            for row in record.rows["batch"] for sequence, crc in enumerate(row["crcs"], row["first_sequence"])}
    for index, history in enumerate(record.histories):
        for producer_id, events in history.commands.items():
            for sequence, event in enumerate(events, 1):
                is_expected = (event.sequence, event.payload_crc) == (sequence, crcs.get((producer_id, sequence)))
                yield None if is_expected else f"{event} is command {sequence} of history {index}"
    applied_count = sum(map(len, record.histories[-1].commands.values()))
    yield None if applied_count == len(crcs) else f"{applied_count} of {len(crcs)} commands survive"


def check_command_replies(record: RunRecord) -> Cases:
    """A reply names the ticks at which its commands were applied, also for a repeat."""
    for row in record.rows["batch"]:
        for sequence, tick in enumerate(row["reply"].get("ticks", []), row["first_sequence"]):
            if tick and (history := record.find_history(tick)):
                events = history.commands[row["producer_id"]][sequence - 1:sequence]
                yield record.judge_row(events and events[0].tick == tick, row, events)


def check_producer_state(record: RunRecord) -> Cases:
    """next_sequence falls only through a restore, and no node answers from an earlier state."""
    for producer_id in {row["producer_id"] for row in record.rows["batch"]}:
        for earlier, later in itertools.pairwise(row for row in record.rows["batch"]
                                                 if row["producer_id"] == producer_id):
            reply = later["reply"]
            is_restored = any(restore.start_s < later["time_s"] and earlier["start_s"] < restore.observed_s
                              for restore in record.restores)
            yield record.judge_row(
                reply.get("error", "sequence_gap") == "sequence_gap" and
                (is_restored or reply["next_sequence"] >= earlier["reply"]["next_sequence"]), later, earlier["reply"])


def check_revocations(record: RunRecord) -> Cases:
    """/v1/sessions/close ends a session, even in a restore. No input applies, and no token opens it or is issued."""
    # A cold copy loses the later revocations.
    ticks = {row["session_id"]: row["reply"]["tick"] for row in record.rows["revocation"]
             if not any(cold["backup_tick"] < row["reply"]["tick"] <= cold["tick"]
                        for cold in record.rows["cold_restore"])}
    for event in record.events.values():
        if event.session_id in ticks and event.kind != EventKind.CLOSE:
            yield None if event.tick <= ticks[event.session_id] else f"{event} follows its revocation"
    for history, start_tick in zip(record.histories, [0, *(restore.tick for restore in record.restores)]):
        for session_id, tick in ticks.items():
            if ((events := history.changes["avatar", session_id]) and
                    history.complete_tick > max(tick, start_tick) + CLOSE_TICK_COUNT_MAX):
                yield None if events[-1].kind == EventKind.CLOSE else f"{events[-1]} is of an open, revoked session"
    for row in record.rows["login"]:
        if row["session_id"] in ticks:
            yield record.judge_row(row["reply"].get("error") == "session_revoked", row)
