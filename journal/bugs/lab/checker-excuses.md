# The checker excused gaps that a fault could not have caused

**Found by** a model that reviewed the checker's corrections.

**Symptoms.** A `limit_cpu` far above the edge's need excused a radio gap. An outage of 10 ms excused a gap that had begun 8 s
earlier. Two kills of one role at the same time, one of them permanent, gave a false violation.

**Causes.** Any overlap counted as an explanation, and an open record was matched with the first of several equal faults.

**Fix.** `limit_cpu` explains no gap with evidence of the radio or the client. An outage extends only a deadline that has not passed.
A fault accounts for one open record, and a permanent one is preferred. Gaps of the cause `network` stay excused, since a throttled
edge leaves no other evidence when it sends nothing.

**Tests.** The cases `radio_gap_with_a_cpu_limit`, `outage_begins_after_the_limit_of_a_gap` and
`one_of_two_simultaneous_kills_is_permanent` in `promises_test.cpp`.
