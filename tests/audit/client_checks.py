"""The promises to a player's application. Each function's docstring states its promise."""

import bisect
import itertools
import math
from collections.abc import Iterator

from layouts import FramePixels
from recording import Row
from run_record import Cases, Handle, History, RunRecord

PREDICTED_TICK_COUNT_MAX = 30


def check_input_order(record: RunRecord) -> Cases:
    """The rules get each handle's inputs at most once, unchanged, in order and under its session and account."""
    for index, history in enumerate(record.histories):
        for handle_id, events in history.inputs.items():
            handle = record.handles[handle_id]
            expected_values = ((row["sequence"], row["crc"], handle.session_id, handle.account_id)
                               for row in handle.rows["input"])
            for event in events:
                expected = next(expected_values, None)
                is_expected = (event.sequence, event.payload_crc, event.session_id, event.account_id) == expected
                yield None if is_expected else f"{event} in history {index}, expected {expected}"


def check_acknowledgements(record: RunRecord) -> Cases:
    """Inputs are acknowledged once and in order, and each was applied at the acknowledged tick."""
    for handle in record.handles.values():
        for sequence, row in enumerate(handle.rows["input_acknowledged"], 1):
            yield record.judge_row(row["sequence"] == sequence, row)
            if history := record.find_history(row["tick"]):
                events = history.inputs[handle.id][sequence - 1:sequence]
                yield record.judge_row(events and events[0].tick == row["tick"], row, events)


def check_frame_order(record: RunRecord) -> Cases:
    """Ticks increase strictly, state ticks and epochs never fall, and an epoch has one edge."""
    for handle in record.handles.values():
        for earlier, later in itertools.pairwise(handle.rows["frame"]):
            yield record.judge_row(
                later["tick"] > earlier["tick"] and later["state_tick"] >= earlier["state_tick"] and
                0 <= later["tick"] - later["state_tick"] <= PREDICTED_TICK_COUNT_MAX and
                (later["epoch"] > earlier["epoch"] or
                 (later["epoch"], later["site_id"]) == (earlier["epoch"], earlier["site_id"])), later, earlier["tick"])


def list_frames(record: RunRecord) -> Iterator[tuple[Handle, Row, FramePixels, History]]:
    for handle in record.handles.values():
        for row in handle.rows["frame"]:
            if history := record.find_history(row["state_tick"]):
                yield handle, row, FramePixels(*row["pixels"]), history


def check_frame_state(record: RunRecord) -> Cases:
    """A frame shows its own avatar and its neighbors exactly as they were at its state_tick."""
    for handle, row, pixels, history in list_frames(record):
        tick = row["state_tick"]
        input_count = bisect.bisect_right(history.inputs[handle.id], tick, key=lambda event: event.tick)
        expected = pixels._replace(
            tick=row["tick"], state_tick=tick, session_id=handle.session_id,
            avatar_event_id=history.find_last_change("avatar", handle.session_id, tick),
            neighbor_event_id=history.find_last_change("avatar", pixels.neighbor_session_id, tick))
        yield record.judge_row((pixels, row["input_sequence"]) == (expected, input_count), row, (expected, input_count))


def check_private_records(record: RunRecord) -> Cases:
    """A renderer gets the records of its own account, as they were at its state_tick, across sessions."""
    for handle, row, pixels, history in list_frames(record):
        expected = pixels._replace(
            account_id=handle.account_id,
            input_event_id=history.find_last_change("input", handle.account_id, row["state_tick"]),
            command_event_id=history.find_last_change("command", handle.account_id, row["state_tick"]))
        yield record.judge_row(pixels == expected, row, expected)


def check_cue_uniqueness(record: RunRecord) -> Cases:
    """A handle returns each cue at most once, and not before its frame."""
    for handle in record.handles.values():
        cue_ids: set[int] = set()
        for row in handle.rows["frame"]:
            for cue_id, tick, _ in row["cues"]:
                yield record.judge_row(cue_id not in cue_ids and cue_id == tick <= row["tick"], row, cue_id)
                cue_ids.add(cue_id)


def check_cue_delivery(record: RunRecord) -> Cases:
    """A displayed frame brings its cue, and those of the frames that its instance rendered since the last one."""
    for handle in record.handles.values():
        for earlier, later in itertools.pairwise(handle.rows["frame"]):
            previous_ticks = {cue_id: previous_tick for cue_id, _, previous_tick in later["cues"]}
            tick = later["tick"]
            if later["epoch"] != earlier["epoch"]:
                yield record.judge_row(tick in previous_ticks, later)
                continue
            while previous_ticks.get(tick, tick) < tick:
                tick = previous_ticks[tick]
            yield record.judge_row(tick <= earlier["tick"], later, f"lacks the cue {tick}")


def check_content_versions(record: RunRecord) -> Cases:
    """All edges show one content version per state_tick, which changes exactly with the activations."""
    versions: dict[int, int] = {}
    activations = record.rows["content_activation"]
    latest_ticks = [next((row["applied_tick"] for row in record.rows["replica"]
                          if row["time_s"] > activation["time_s"] and row["content_version"] == activation["version"]),
                         math.inf) for activation in activations]
    for row in record.rows["frame"]:
        version = FramePixels(*row["pixels"]).content_version
        active_versions = [1, *(activation["version"] for activation in activations
                                if activation["start_s"] < row["time_s"])]
        settled_count = sum(tick <= row["state_tick"] for tick in latest_ticks)
        yield record.judge_row(versions.setdefault(row["state_tick"], version) == version and
                               version in active_versions[settled_count:], row)


def has_lost_history(record: RunRecord, handle: Handle, restore_index: int) -> bool:
    """Returns whether the restore has undone an input that was acknowledged to the handle."""
    return any(row["tick"] <= record.restores[restore_index].tick and
               not record.is_tick_in_history(row["tick"], restore_index + 1)
               for row in handle.rows["input_acknowledged"])


def may_have_lost_history(record: RunRecord, handle: Handle, restore_index: int) -> bool:
    """Also counts the join, and inputs that may have been applied without an acknowledgement."""
    restore, frames = record.restores[restore_index], handle.rows["frame"]
    if not frames:
        return restore.observed_s > handle.start_s
    # The join is at or before the first frame's state_tick.
    first_tick = frames[0]["state_tick"]
    unacknowledged_inputs = handle.rows["input"][len(handle.rows["input_acknowledged"]):]
    return first_tick <= restore.tick and (
        not record.is_tick_in_history(first_tick, restore_index + 1) or
        has_lost_history(record, handle, restore_index) or
        any(row["time_s"] < restore.observed_s for row in unacknowledged_inputs))


def check_rollback_events(record: RunRecord) -> Cases:
    """A handle that loses an acknowledged input to a restore never displays the restored world."""
    for handle in record.handles.values():
        for index, restore in enumerate(record.restores):
            if has_lost_history(record, handle, index):
                row = handle.rows["frame"][-1]
                yield record.judge_row(row["state_tick"] < restore.tick, row, restore)


def check_session_ends(record: RunRecord) -> Cases:
    """A handle ends only if it is replaced or revoked, or loses its join or an input, and with that reason."""
    for handle in record.handles.values():
        causes = {
            "": True,
            "session_replaced": any(other.session_id == handle.session_id and other.id > handle.id and
                                    other.start_s < handle.end_s for other in record.handles.values()),
            "session_closed": any(row["session_id"] == handle.session_id and row["start_s"] < handle.end_s
                                  for row in record.rows["revocation"]),
            "session_rolled_back": any(restore.start_s < handle.end_s and may_have_lost_history(record, handle, index)
                                       for index, restore in enumerate(record.restores))}
        yield None if causes.get(handle.end_reason) else record.describe_row(handle.rows["session_expired"][0])


def check_stream_events(record: RunRecord) -> Cases:
    """SESSION_STARTED precedes the first frame. FRAMES_RESUMED comes with the first frame after each FRAMES_STOPPED."""
    for handle in record.handles.values():
        if not (frames := handle.rows["frame"]):
            continue
        # A handle polls its events after it has recorded a refresh's frame.
        times_s = [row["time_s"] for row in frames]
        frame_counts = {name: [bisect.bisect(times_s, row["time_s"]) for row in handle.rows[name]]
                        for name in ("session_started", "frames_stopped", "frames_resumed")}
        yield record.judge_row(frame_counts["session_started"] in ([0], [1]), frames[0], frame_counts)
        for row, count in zip(handle.rows["frames_stopped"], frame_counts["frames_stopped"]):
            yield record.judge_row(count == len(frames) or {count, count + 1} & {*frame_counts["frames_resumed"]}, row)
        for row, count in zip(handle.rows["frames_resumed"], frame_counts["frames_resumed"]):
            yield record.judge_row({count - 1, count} & {*frame_counts["frames_stopped"]}, row)


def check_handle_exclusion(record: RunRecord) -> Cases:
    """Once an input of a session's later handle is applied, none of an earlier handle is, and its frames end."""
    for index, history in enumerate(record.histories):
        last_handle_ids: dict[int, int] = {}
        for event in history.events:
            if event.session_id and event.source_id:
                is_current = event.source_id >= last_handle_ids.get(event.session_id, 0)
                yield None if is_current else f"{event} in history {index} is from a replaced handle"
                last_handle_ids[event.session_id] = event.source_id
    for earlier, later in itertools.combinations(record.handles.values(), 2):
        if earlier.session_id == later.session_id and earlier.rows["frame"] and later.rows["input_acknowledged"]:
            row, tick = earlier.rows["frame"][-1], later.rows["input_acknowledged"][0]["tick"]
            yield record.judge_row(row["state_tick"] < tick, row, f"after an input of handle_id={later.id} at {tick}")
