"""The promises of docs/backend.md. Each function's docstring states its promise."""

import itertools

from layouts import Event, EventKind, get_event_number
from run_record import Cases, RunRecord


def check_event_order(record: RunRecord) -> Cases:
    """A reader that follows its cursor stores each event once and in order, and misses none."""
    stored_events: list[Event] = []
    for row, events in record.pages:
        page = row["reply"]
        yield record.judge_row("error" not in page and not page["missed"], row)
        kept_count = page["rolled_back"]["first_sequence"] - 1 if page.get("rolled_back") else len(stored_events)
        previous_id = stored_events[kept_count - 1].id if 0 < kept_count <= len(stored_events) else 0
        for event, fields in zip(events, page.get("events", [])):
            yield record.judge_row((event.previous_id, get_event_number(event.id), event.tick) ==
                                   (previous_id, fields["sequence"], fields["tick"]), row, event)
            previous_id = event.id
        if row["is_stored"]:
            stored_events[kept_count:] = events
    yield None if stored_events == record.histories[-1].events else "the stored events are not the surviving history"


def check_event_durability(record: RunRecord) -> Cases:
    """An event that was served stays in the world, unless a restore returns to an earlier tick."""
    for index, history in enumerate(record.histories):
        for event in record.events.values():
            if event.tick <= history.complete_tick:
                is_expected = record.is_tick_in_history(event.tick, index)
                yield None if is_expected == (event.id in history.event_ids) else f"{event} in history {index}"


def check_rollback_notices(record: RunRecord) -> Cases:
    """A page reports exactly the stored events that a restore has undone, under a new history_id."""
    stored_events: list[Event] = []
    history_id = ""
    for row, events in record.pages:
        kept_count = len(stored_events)
        if notice := row["reply"].get("rolled_back"):
            kept_count = notice["first_sequence"] - 1
            yield record.judge_row(
                notice["last_sequence"] == len(stored_events) > kept_count and row["reply"]["history_id"] != history_id
                and any(restore.start_s < row["time_s"] and restore.tick >= stored_events[-1].tick and
                        not record.is_tick_in_history(stored_events[kept_count].tick, index + 1)
                        for index, restore in enumerate(record.restores)), row)
        if row["is_stored"]:
            stored_events[kept_count:] = events
            history_id = row["reply"].get("history_id")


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
    """After /v1/sessions/close, also across a restore, no input applies, no token opens the session, none is issued."""
    # A cold copy loses the later revocations.
    ticks = {row["session_id"]: row["reply"]["tick"] for row in record.rows["revocation"]
             if not any(cold["backup_tick"] < row["reply"]["tick"] <= cold["tick"]
                        for cold in record.rows["cold_restore"])}
    for event in record.events.values():
        if event.session_id in ticks and event.kind != EventKind.CLOSE:
            yield None if event.tick <= ticks[event.session_id] else f"{event} follows its revocation"
    for row in record.rows["login"]:
        if row["session_id"] in ticks:
            yield record.judge_row(row["reply"].get("error") == "session_revoked", row)
