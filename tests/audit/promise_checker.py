"""Checks the record of run_audit.py against the promises. It shares no code with the product.

Usage: promise_checker.py OUTPUT_DIRECTORY
"""

import sys
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import backend_checks
import client_checks
import cluster_checks
import event_checks
import timing_checks
from run_record import Cases, RunRecord, load_rows

Check = Callable[[RunRecord], Cases]
CHECKS: dict[str, Check] = {name.removeprefix("check_"): function
                            for module in (client_checks, backend_checks, event_checks, cluster_checks, timing_checks)
                            for name, function in vars(module).items() if name.startswith("check_")}
EXAMPLE_COUNT_MAX = 4


def print_verdict(directory: Path) -> int:
    """Writes every violation to violations.txt. Returns 1 if there is one."""
    record = RunRecord(load_rows(directory))
    print("faults:", dict(Counter(row["kind"] for row in record.rows["fault"])))
    print("completed:", {kind: sum(row["outcome"] == "completed" for row in record.rows[kind])
                         for kind in cluster_checks.ATTEMPT_KINDS}, "restores:", len(record.restores))
    print("most inputs that one process applied in parallel:",
          max(row["speculated_input_count"] for row in record.rows["replica"]))
    lines: list[str] = []
    for name, check in CHECKS.items():
        cases = list(check(record))
        violations = [f"{name}: {case}" for case in cases if case]
        print(f"{name:24}{len(violations):7} violations in {len(cases):8} cases", "" if cases else "(NOT EXERCISED)")
        for violation in violations[:EXAMPLE_COUNT_MAX]:
            print(violation, file=sys.stderr)
        lines += violations
    (directory / "violations.txt").write_text("".join(f"{line}\n" for line in lines))
    return 1 if lines else 0


if __name__ == "__main__":
    sys.exit(print_verdict(Path(sys.argv[1])))
