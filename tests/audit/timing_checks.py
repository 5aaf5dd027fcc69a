"""The promises with a time limit, which a machine without spare CPU time can break by itself."""

import itertools

from run_record import Cases, Handle, RunRecord

LIMIT_S = 2
OUTAGE_LIMIT_S = 5
STOP_NOTICE_DELAY_S = 1
POLL_DELAY_S = 0.2


def get_deadline(record: RunRecord, start_s: float) -> float:
    deadline_s = start_s + LIMIT_S
    for fault in record.rows["fault"]:
        if fault["kind"] == "outage" and fault["start_s"] < deadline_s and fault["repair_s"] + OUTAGE_LIMIT_S > start_s:
            deadline_s = max(deadline_s, fault["repair_s"] + OUTAGE_LIMIT_S)
    return deadline_s


def judge_wait(record: RunRecord, handle: Handle, start_s: float, end_s: float) -> str | None:
    if end_s - start_s <= LIMIT_S or end_s <= get_deadline(record, start_s):
        return None
    faults = [f"{fault['kind']} of {','.join(fault['nodes'])}" for fault in record.rows["fault"]
              if fault["start_s"] < end_s and fault["time_s"] > start_s]
    return (f"at {start_s - record.start_s:.3f} s: handle_id={handle.id} waited {end_s - start_s:.3f} s, "
            f"beside {'; '.join(faults)}")


def check_frame_gaps(record: RunRecord) -> Cases:
    """A handle gets its first frame, each next one, or its end within 2 s, or 5 s after an outage."""
    for handle in record.handles.values():
        times_s = [handle.start_s, *(row["time_s"] for row in handle.rows["frame"]), handle.end_s]
        for start_s, end_s in itertools.pairwise(times_s):
            yield judge_wait(record, handle, start_s, end_s)


def check_stop_notices(record: RunRecord) -> Cases:
    """FRAMES_STOPPED reports a gap of over 1 s, and no shorter one."""
    for handle in record.handles.values():
        times_s = [handle.start_s, *(row["time_s"] for row in handle.rows["frame"])]
        # A notice may be polled just after the frame that ends its gap.
        notice_times_s = [row["time_s"] - POLL_DELAY_S for row in handle.rows["frames_stopped"]]
        for start_s, end_s in itertools.pairwise(times_s):
            is_reported = any(start_s < time_s <= end_s for time_s in notice_times_s)
            if is_reported or end_s - start_s > STOP_NOTICE_DELAY_S + POLL_DELAY_S:
                yield (None if is_reported and end_s - start_s > STOP_NOTICE_DELAY_S - POLL_DELAY_S else
                       f"at {start_s - record.start_s:.3f} s: handle_id={handle.id} had no frame for "
                       f"{end_s - start_s:.3f} s, with is_reported={is_reported}")


def check_input_delays(record: RunRecord) -> Cases:
    """An input is acknowledged within the same limits, counted from the first frame and the previous one."""
    for handle in record.handles.values():
        previous_s = handle.rows["frame"][0]["time_s"] if handle.rows["frame"] else handle.end_s
        end_times_s = itertools.chain((row["time_s"] for row in handle.rows["input_acknowledged"]),
                                      itertools.repeat(handle.end_s))
        for row, end_s in zip(handle.rows["input"], end_times_s):
            yield judge_wait(record, handle, max(row["time_s"], previous_s), end_s)
            previous_s = end_s
