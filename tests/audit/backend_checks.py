"""The promises of docs/backend.md. Each function's docstring states its promise."""

import itertools
from collections.abc import Iterator

from layouts import Event, EventKind, get_event_number
from recording import Row
from run_record import Cases, RunRecord


def replay_reader(record: RunRecord) -> Iterator[tuple[Row, list[Event], list[Event], list[Event]]]:
    """Yields each page, its events, the stored events before it, and those that must precede its first.

    A restored backup may be from a history that an earlier restore had undone. The events that the reader had
    acknowledged in that history are then missed, and it takes them from its own copy."""
    stored_events: list[Event] = []
    undone_events: dict[int, Event] = {}
    for row, events in record.pages:
        page, preceding_events = row["reply"], stored_events
        if page.get("rolled_back") or page.get("missed"):
            kept_count = (page["rolled_back"] or page["missed"])["first_sequence"] - 1
            undone_events |= {event.id: event for event in stored_events[kept_count:]}
            preceding_events = stored_events[:kept_count]
        if page.get("missed"):
            history = record.histories[sum(restore.start_s < row["time_s"] for restore in record.restores)]
            preceding_events += [event for event in history.events[kept_count:page["missed"]["last_sequence"]]
                                 if event.id in undone_events]
        yield row, events, stored_events, preceding_events
        if row["is_stored"]:
            stored_events = preceding_events
            stored_events += events


def check_event_order(record: RunRecord) -> Cases:
    """A reader that follows its cursor stores each event once and in order, and misses none that it never had."""
    stored_events: list[Event] = []
    for row, events, _, preceding_events in replay_reader(record):
        follows_restore = any(restore.start_s < row["time_s"] for restore in record.restores)
        yield record.judge_row("error" not in row["reply"] and (follows_restore or not row["reply"]["missed"]), row)
        previous_id = preceding_events[-1].id if preceding_events else 0
        for event, fields in zip(events, row["reply"].get("events", [])):
            yield record.judge_row((event.previous_id, get_event_number(event.id), event.tick) ==
                                   (previous_id, fields["sequence"], fields["tick"]), row, event)
            previous_id = event.id
        if row["is_stored"]:
            stored_events = preceding_events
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
    history_id = ""
    for row, _, stored_events, _ in replay_reader(record):
        if notice := row["reply"].get("rolled_back"):
            kept_count = notice["first_sequence"] - 1
            yield record.judge_row(
                notice["last_sequence"] == len(stored_events) > kept_count and row["reply"]["history_id"] != history_id
                and any(restore.start_s < row["time_s"] and restore.tick >= stored_events[-1].tick and
                        not record.is_tick_in_history(stored_events[kept_count].tick, index + 1)
                        for index, restore in enumerate(record.restores)), row)
        if row["is_stored"]:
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
