# The feed's window on a long path

**Problem.** `SendWindow` allows 30 unacknowledged updates, and counts those in flight. With a round trip of over 430 ms, a feed stops for one round trip in each second (`FeedServerTest.known_issue_*`).
A fix must keep the lag of `UpdateFlood.skipping_to_a_snapshot_bounds_the_lag` below 1.5 s.

Each option allowed 15 updates beside those of an estimated round trip of up to 1 s, and at least 30. A sample was the time from an update's creation to its acknowledgement. A stream that had been stopped for an
underestimate restarted at once, since a connection's first window fills before any acknowledgement.

| Estimate | A path of 600 ms | Lag on the throttled link |
| --- | --- | --- |
| The shortest sample of each stream | No stop after the first | 1.73 s, probably since the snapshot's transmission counts as round trip |
| That, without samples that exceed their predecessor | Further stops | 1.9 s |
| The shortest sample of the connection | No stop after the first, unless the path was shorter before | Passes |

**Wrong guess:** that the window alone causes the distant joins of `SlowFeed.known_issue_*`. With the last option, the same five of ten seeds still fail at each backhaul of 220, 260 and 300 ms. That suggests the order in which the feeds start.

**Decision.** None was kept. The last option is the best, but the simulated suites have not run with it. A node cannot tell a longer path from a narrow link by these samples. The edge's pings measure the path without the snapshot,
so reporting them in `FeedRequest` should cover both. That was not tried.
