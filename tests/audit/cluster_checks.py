"""The promises to an operator. Each function's docstring states its promise."""

import math
import signal
from collections import Counter
from collections.abc import Iterable

from recording import Row
from run_record import Cases, RunRecord

ATTEMPT_KINDS = ("join", "handover", "recovery")


def check_replicas(record: RunRecord) -> Cases:
    """All logic nodes, of either release, compute one state hash per tick. None halts, and no rule throws."""
    hashes: dict[int, int] = {}
    for row in record.rows["replica"]:
        tick, state_hash = row["verified_checkpoint"]["tick"], row["verified_checkpoint"]["state_hash"]
        yield record.judge_row(hashes.setdefault(tick, state_hash) == state_hash and not row["halt"] and
                               not row["rule_failures"]["count"], row)


def check_rules_versions(record: RunRecord) -> Cases:
    """New rules activate at one tick, once every member has them. Each world is migrated once, a restored one too."""
    first_tick = min((event.tick for event in record.events.values() if event.has_new_rules), default=math.inf)
    for event in record.events.values():
        is_expected = event.has_new_rules == event.migration_count == (event.tick >= first_tick)
        yield None if is_expected else f"{event}, with the new rules since tick={first_tick}"
    members = {row["node"] for row in record.rows["replica"]}
    if row := next((row for row in record.rows["replica"] if row["rules_version"] == 2), None):
        yield record.judge_row(members == {start["node"] for start in record.rows["node_start"]
                                           if start["rules_version"] == 2 and start["time_s"] < row["time_s"]}, row)


def check_node_exits(record: RunRecord) -> Cases:
    """No node exits by itself, and SIGTERM ends one with status 0."""
    for row in record.rows["node_exit"]:
        expected_status = 0 if row["signal_number"] == signal.SIGTERM else -signal.SIGKILL
        yield record.judge_row(row["was_running"] and row["exit_status"] == expected_status, row)


def check_capacity(record: RunRecord) -> Cases:
    """An edge never holds more sessions and twins than max_sessions. The cases are the samples of a full edge."""
    for row in record.rows["edge"]:
        if row["instance_count"] >= row["max_sessions"]:
            yield record.judge_row(row["instance_count"] == row["max_sessions"], row)


def check_engine_cleanup(record: RunRecord) -> Cases:
    """No engine process outlives its killed edge."""
    for row in record.rows["engine_cleanup"]:
        yield record.judge_row(row["surviving_count"] == 0, row)


def count_client_attempts(record: RunRecord, rows: Iterable[Row]) -> Counter[tuple[object, ...]]:
    return Counter((record.handles[row["handle_id"]].session_id, row["type"], row["outcome"], row["reason"],
                    row["site_id"]) for row in rows)


def count_timeline_attempts(lookup: Row) -> Counter[tuple[object, ...]]:
    return Counter((int(event["session_id"]), event["kind"], event["outcome"], event["reason"],
                    event["destination_site_id"])
                   for event in lookup["reply"]["events"] if event["kind"] in ATTEMPT_KINDS)


def list_attempts(record: RunRecord, account_id: int) -> list[Row]:
    return [row for kind in ATTEMPT_KINDS for row in record.rows[kind]
            if record.handles[row["handle_id"]].account_id == account_id]


def check_timeline_accuracy(record: RunRecord) -> Cases:
    """A timeline lists only attempts that its account's clients have made, each at most once."""
    for lookup in record.rows["timeline"]:
        attempts = count_client_attempts(record, list_attempts(record, lookup["account_id"]))
        for key, count in count_timeline_attempts(lookup).items():
            # A handle that is destroyed reports its last attempts only to the service.
            unpolled_count = sum(handle.session_id == key[0] and not handle.end_reason
                                 for handle in record.handles.values())
            yield record.judge_row(count <= attempts[key] + unpolled_count, lookup, (key, count, attempts[key]))


def check_timeline_completeness(record: RunRecord) -> Cases:
    """A timeline survives the loss of any edge and of one logic node, if the client played on for 3 s."""
    for lookup in record.rows["timeline"]:
        def is_required(row: Row) -> bool:
            failed_nodes = {name for fault in record.rows["fault"] for name in fault["nodes"] if name.startswith("n")
                            and fault["start_s"] < lookup["time_s"] and fault["time_s"] > row["time_s"] - 3}
            frames = record.handles[row["handle_id"]].rows["frame"]
            return len(failed_nodes) <= 1 and sum(row["time_s"] < frame["time_s"] < lookup["start_s"]
                                                  for frame in frames) > 3 * 60

        listed_attempts = count_timeline_attempts(lookup)
        rows = filter(is_required, list_attempts(record, lookup["account_id"]))
        for key, count in count_client_attempts(record, rows).items():
            yield record.judge_row(listed_attempts[key] >= count, lookup, f"lacks {key}")
