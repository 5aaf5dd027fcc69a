"""The promises of docs/backend.md on events. Each check's docstring states its promise."""

import bisect
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from layouts import READER_NAMES, Event, get_event_number
from recording import Row
from run_record import Cases, RunRecord

# For how long a paused or isolated node can hold an abandoned request. It exceeds the longest fault.
REQUEST_DELAY_MAX_S = 15


@dataclass(frozen=True)
class Page:
    row: Row
    events: list[Event]
    cursor_event: Event | None  # The last one before the request's cursor.
    history_index: int | None  # Of the world that has served it. None if its history_id spans a restore.
    common_count: int  # Of the events before the request's cursor, those that the world contains.
    previous_event: Event | None  # The one before the first, according to the page's notices.

    def get_last_event(self) -> Event | None:
        return self.events[-1] if self.events else self.previous_event


class Discard(NamedTuple):
    """An acknowledgement that the world may have applied."""
    tick: int
    last_sequence: int
    start_s: float
    is_confirmed: bool


def get_sequence(event: Event | None) -> int:
    return get_event_number(event.id) if event else 0


def create_range(first_sequence: int, last_sequence: int) -> Row | None:
    if first_sequence > last_sequence:
        return None
    return {"first_sequence": first_sequence, "last_sequence": last_sequence}


def count_common_events(record: RunRecord, event: Event | None, history_index: int) -> int:
    """Returns how many of the events up to this one belong to a history."""
    events = record.histories[record.get_history_index(event.tick)].events if event else []
    return bisect.bisect_left(events, True, hi=min(len(events), get_sequence(event)),
                              key=lambda other: not record.is_tick_in_history(other.tick, history_index))


def list_history_indexes(record: RunRecord) -> dict[str, range]:
    """Returns the histories that each history_id can name: they contain all its events, and precede its first page."""
    first_indexes: dict[str, int] = defaultdict(int)
    last_indexes: dict[str, int] = {}
    for row, events in record.pages:
        history_id = row["reply"].get("history_id")
        last_indexes.setdefault(history_id, sum(restore.start_s < row["time_s"] for restore in record.restores))
        first_indexes[history_id] = max([first_indexes[history_id],
                                         *(record.get_history_index(event.tick) for event in events[-1:])])
    return {id: range(first_indexes[id], last_index + 1) for id, last_index in last_indexes.items()}


def list_pages(record: RunRecord) -> Iterator[Page]:
    events_by_sequence: dict[int, list[Event]] = defaultdict(list)
    for event in record.events.values():
        events_by_sequence[get_sequence(event)].append(event)
    history_indexes = list_history_indexes(record)
    cursor_events: dict[str, Event | None] = dict.fromkeys(READER_NAMES)
    for row, events in record.pages:
        reply, cursor_event = row["reply"], cursor_events[row["reader"]]
        kept_count: int = (reply["rolled_back"]["first_sequence"] - 1 if reply.get("rolled_back")
                           else get_sequence(cursor_event))
        # A history_id has several candidates only if a restore began before its first page.
        indexes = history_indexes[reply.get("history_id")]
        index = min(indexes, key=lambda index: count_common_events(record, cursor_event, index) != kept_count,
                    default=0)
        previous_sequence = reply["missed"]["last_sequence"] if reply.get("missed") else kept_count
        previous_event = cursor_event if not reply.get("missed") and not reply.get("rolled_back") else next(
            (event for event in events_by_sequence[previous_sequence] if record.is_tick_in_history(event.tick, index)),
            None)
        page = Page(row, events, cursor_event, index if indexes else None,
                    count_common_events(record, cursor_event, index), previous_event)
        yield page
        if row["is_stored"]:
            cursor_events[row["reader"]] = page.get_last_event()


def list_discards(record: RunRecord, pages: list[Page]) -> Iterator[Discard]:
    stored_pages = [page for page in pages if page.row["reader"] == READER_NAMES[0] and page.row["is_stored"]]
    for row in record.rows["acknowledgement"]:
        page = stored_pages[bisect.bisect(stored_pages, row["start_s"], key=lambda page: page.row["time_s"]) - 1]
        event, ticks = page.get_last_event(), [row["reply"]["tick"]]
        if event and row["attempt_count"] > 1:
            # An abandoned attempt applies at an unknown tick, so take the earliest in each history.
            ticks += [event.tick + 1, *(restore.tick + 1 for restore in record.restores if restore.tick > event.tick and
                                        restore.start_s < row["time_s"] + REQUEST_DELAY_MAX_S)]
        for tick in ticks:
            yield Discard(tick, count_common_events(record, event, record.get_history_index(tick)), row["start_s"],
                          tick == row["reply"]["tick"])


def check_event_order(record: RunRecord) -> Cases:
    """A reader that follows its cursor gets each event once and in order, and ends in the surviving history."""
    last_event = None
    for page in list_pages(record):
        yield record.judge_row("error" not in page.row["reply"], page.row)
        previous_id = page.previous_event.id if page.previous_event else 0
        for event, fields in zip(page.events, page.row["reply"].get("events", [])):
            yield record.judge_row((event.previous_id, get_sequence(event), event.tick) ==
                                   (previous_id, fields["sequence"], fields["tick"]), page.row, event)
            previous_id = event.id
        if page.row["reader"] == READER_NAMES[0] and page.row["is_stored"]:
            last_event = page.get_last_event()
    yield (None if last_event and record.get_history_index(last_event.tick) == len(record.restores)
           else f"the last stored event is {last_event}, which precedes the last restore")


def check_event_durability(record: RunRecord) -> Cases:
    """An event that was served stays in the world, unless a restore returns to an earlier tick."""
    for index, history in enumerate(record.histories):
        for event in record.events.values():
            if event.tick <= history.complete_tick:
                is_expected = record.is_tick_in_history(event.tick, index)
                yield None if is_expected == (event.id in history.event_ids) else f"{event} in history {index}"


def check_rollback_notices(record: RunRecord) -> Cases:
    """A page reports exactly the stored events that a restore has undone, and each restore changes the history_id."""
    for page in list_pages(record):
        expected = create_range(page.common_count + 1, get_sequence(page.cursor_event))
        yield record.judge_row(page.history_index is not None and page.row["reply"].get("rolled_back") == expected,
                               page.row, f"expected {expected} in history {page.history_index}")


def check_missed_notices(record: RunRecord) -> Cases:
    """A page skips exactly the events that were acknowledged in the history of its world, and reports them."""
    pages = list(list_pages(record))
    all_discards = list(list_discards(record, pages))
    history_discards = [[discard for discard in all_discards if record.is_tick_in_history(discard.tick, index)]
                        for index in range(len(record.histories))]
    for page in pages:
        index, notice = page.history_index or 0, page.row["reply"].get("missed")
        # A node may lag, but has applied at least its history's restore and the page's last event.
        applied_tick = max([record.restores[index - 1].tick if index else 0, *(event.tick for event in page.events)])
        sequence_min = max((discard.last_sequence for discard in history_discards[index]
                            if discard.is_confirmed and discard.tick <= applied_tick), default=0)
        expected = [None] if sequence_min <= page.common_count else []
        yield record.judge_row(notice in [*expected, *(
            create_range(page.common_count + 1, discard.last_sequence) for discard in history_discards[index]
            if discard.last_sequence >= sequence_min and discard.start_s < page.row["time_s"] and notice)], page.row,
            f"with common_count={page.common_count} and acknowledged_sequence>={sequence_min} in history {index}")
