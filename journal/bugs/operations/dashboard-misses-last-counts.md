# The dashboard misses the last counts of a failed edge

**Found by** an independent tester (a model).

**Symptom.** After two edge failures 1.5 s apart, it counted 4 of 8 recoveries.

**Cause.** The counters are in the memory of the edge that received the reports, and the dashboard queries them each second.

**Fix.** None. By reasoning, faster queries only shorten the interval, and complete counts need reports that are replicated or
repeated to another edge, which changes a protocol.

**Tests.** `operations.test_known_issue_dashboard_counts_the_last_recoveries_of_a_failed_edge` is an expected failure.
