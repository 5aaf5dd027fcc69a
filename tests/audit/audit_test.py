"""Runs a small audit on real processes, and shows that each check fails for a corrupted record."""

import base64
import os
import subprocess
import sys
import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

import timing_checks
from event_checks import list_discards, list_pages
from layouts import EVENT, EventKind, FramePixels, decode_event
from network import exit_without_namespaces
from promise_checker import CHECKS
from recording import Row
from run_record import RunRecord, load_rows

# A busy machine breaks these by itself. A timeline is complete only if its reports had the time to arrive.
TIMED_CHECK_NAMES = {name for name, check in CHECKS.items()
                     if check.__module__ == timing_checks.__name__} | {"timeline_completeness"}


def list_violated_checks(record: RunRecord) -> set[str]:
    return {name for name, check in CHECKS.items() if any(check(record))}


def find_frames(record: RunRecord) -> list[Row]:
    """Returns consecutive frames of one instance whose history the backend has read."""
    return next(frames[index - 2:index] for handle in record.handles.values() if (frames := handle.rows["frame"])
                for index in range(2, len(frames))
                if frames[index - 2]["epoch"] == frames[index - 1]["epoch"]
                and record.find_history(frames[index - 1]["state_tick"]))


def find_acknowledgement(record: RunRecord) -> Row:
    return next(row for row in record.rows["input_acknowledged"] if record.find_history(row["tick"] + 1))


def change_pixels(field_name: str) -> Callable[[RunRecord], None]:
    def corrupt_record(record: RunRecord) -> None:
        find_frames(record)[1]["pixels"][FramePixels._fields.index(field_name)] += 1

    return corrupt_record


def append_event(record: RunRecord, kind: EventKind, **changes: Any) -> None:
    """Serves the surviving history's last event of this kind again, as the rules would report a second application."""
    events = record.histories[-1].events
    event = next(event for event in reversed(events) if event.kind == kind)._replace(
        previous_id=events[-1].id, tick=events[-1].tick, **changes)
    payload = EVENT.pack(*event[1:])
    record.pages[-1][0]["reply"]["events"].append({
        "sequence": decode_event(payload).id >> 32, "tick": event.tick, "payload": base64.b64encode(payload).decode()})


def fork_history(record: RunRecord) -> None:
    """Serves an event that no history contains."""
    event = record.histories[-1].events[0]._replace(payload_crc=1)
    record.pages[0][0]["reply"]["events"].append({"payload": base64.b64encode(EVENT.pack(*event[1:])).decode()})


def skip_unacknowledged_event(record: RunRecord) -> None:
    """After a restore, a page reports an event as missed although no reader has acknowledged it."""
    acknowledged_sequences = {discard.last_sequence for discard in list_discards(record, list(list_pages(record)))}
    reply = next(row["reply"] for row, events in reversed(record.pages) if events and not row["reply"]["missed"] and
                 row["reply"]["events"][0]["sequence"] not in acknowledged_sequences)
    sequence = reply["events"].pop(0)["sequence"]
    reply["missed"] = {"first_sequence": sequence, "last_sequence": sequence}


def find_stored_page(record: RunRecord) -> Row:
    return next(row for row, events in record.pages if row["is_stored"] and len(events) > 1)


def find_applied_batch(record: RunRecord) -> Row:
    return next(row for row in record.rows["batch"]
                if (ticks := row["reply"].get("ticks")) and ticks[0] and record.find_history(ticks[0] + 1))


def revoke_played_session(record: RunRecord) -> None:
    event = next(event for event in record.events.values() if event.kind == EventKind.INPUT)
    record.rows["revocation"].append({"session_id": event.session_id, "start_s": 0, "reply": {"tick": event.tick - 1}})


def hide_rollback(record: RunRecord) -> None:
    """A handle displays the restored world, although one of its inputs is from the replaced one."""
    restore = record.restores[0]
    handle = next(handle for handle in record.handles.values()
                  if handle.rows["frame"] and handle.rows["frame"][-1]["state_tick"] > restore.tick)
    handle.rows["input_acknowledged"].append({"tick": restore.tick})


def end_handle(record: RunRecord) -> None:
    handle = next(iter(record.handles.values()))
    handle.end_reason = "join_rejected"
    handle.rows["session_expired"].append({"time_s": handle.end_s})


def invent_attempts(record: RunRecord) -> None:
    record.rows["timeline"][-1]["reply"]["events"].append(
        {"session_id": 1, "kind": "join", "outcome": "completed", "reason": "", "destination_site_id": ""})


def lose_timelines(record: RunRecord) -> None:
    record.rows["fault"].clear()
    for row in record.rows["timeline"]:
        row["reply"]["events"].clear()


def delay_rows(row_type: str) -> Callable[[RunRecord], None]:
    def corrupt_record(record: RunRecord) -> None:
        record.rows["fault"].clear()
        for handle in record.handles.values():
            for index, row in enumerate(handle.rows[row_type]):
                row["time_s"] += 2.1 * index

    return corrupt_record


# These change the rows, from which the histories are then derived again.
EVENT_CORRUPTIONS: dict[str, Callable[[RunRecord], object]] = {
    "input_order": lambda record: append_event(record, EventKind.INPUT),
    "command_order": lambda record: append_event(record, EventKind.COMMAND),
    "event_order": lambda record: find_stored_page(record)["reply"]["events"].reverse(),
    "missed_notices": skip_unacknowledged_event,
    "rules_versions": lambda record: append_event(record, EventKind.INPUT, migration_count=2),
    "event_durability": fork_history,
}
CORRUPTIONS: dict[str, Callable[[RunRecord], object]] = EVENT_CORRUPTIONS | {
    "acknowledgements": lambda record: (row := find_acknowledgement(record)).update(tick=row["tick"] + 1),
    "frame_order": lambda record: (frames := find_frames(record))[1].update(tick=frames[0]["tick"]),
    "frame_state": change_pixels("neighbor_event_id"),
    "private_records": change_pixels("command_event_id"),
    "content_versions": change_pixels("content_version"),
    "cue_uniqueness": lambda record: (cues := find_frames(record)[1]["cues"]).append(cues[0]),
    "cue_delivery": lambda record: find_frames(record)[1]["cues"].clear(),
    "rollback_events": hide_rollback,
    "session_ends": end_handle,
    "handle_exclusion": lambda record: (events := record.histories[-1].events).append(
        (event := next(event for event in events if event.kind == EventKind.INPUT))._replace(
            source_id=event.source_id - 1)),
    "rollback_notices": lambda record: record.pages[-1][0]["reply"].update(
        rolled_back={"first_sequence": 1, "last_sequence": 1}),
    "command_replies": lambda record: (ticks := find_applied_batch(record)["reply"]["ticks"]).insert(0, ticks[0] + 1),
    "producer_state": lambda record: record.rows["batch"][-1]["reply"].update(error="sequence_conflict"),
    "revocations": revoke_played_session,
    "replicas": lambda record: record.rows["replica"].append(
        (row := record.rows["replica"][-1]) | {"verified_checkpoint": row["verified_checkpoint"] | {"state_hash": 0}}),
    "node_exits": lambda record: record.rows["node_exit"][0].update(was_running=False),
    "capacity": lambda record: (row := record.rows["edge"][0]).update(instance_count=row["max_sessions"] + 1),
    "stream_events": lambda record: record.handles[find_frames(record)[0]["handle_id"]].rows["session_started"].clear(),
    "stop_notices": delay_rows("frame"),
    "engine_cleanup": lambda record: record.rows["engine_cleanup"].append({"time_s": 0, "surviving_count": 1}),
    "timeline_accuracy": invent_attempts,
    "timeline_completeness": lose_timelines,
    "frame_gaps": delay_rows("frame"),
    "input_delays": delay_rows("input_acknowledged"),
}


class AuditTest(unittest.TestCase):
    def test_promises_hold_and_each_check_can_fail(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()), "audit")
        result = subprocess.run([
            sys.executable, "-B", Path(__file__).with_name("run_audit.py"), directory,
            "--programs", os.environ["AUDIT_PROGRAMS"], "--library", os.environ["AUDIT_LIBRARY"],
            *"--voters 4 --learners 1 --sites 3 --players 4 --background-players 4 --commands-per-s 60".split(),
            "--step-interval-s", "2",
            "--steps", "backup", "restore", "undo_restore", "upgrade", "content_2"])
        self.assertIn(result.returncode, (0, 1))
        self.assertLessEqual(list_violated_checks(RunRecord(load_rows(directory))), TIMED_CHECK_NAMES)

        self.assertEqual(CORRUPTIONS.keys(), CHECKS.keys())
        for name, corrupt_record in CORRUPTIONS.items():
            with self.subTest(name):
                record = RunRecord(corrupted_rows := load_rows(directory))
                corrupt_record(record)
                self.assertTrue(any(CHECKS[name](RunRecord(corrupted_rows) if name in EVENT_CORRUPTIONS else record)))


if __name__ == "__main__":
    exit_without_namespaces()
    unittest.main()
