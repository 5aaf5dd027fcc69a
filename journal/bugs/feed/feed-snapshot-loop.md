# A large feed snapshot repeated without end

**Found by** an independent model that tested the world and the feed.

**Symptom.** On a backhaul of 10 Mbit/s, a snapshot of 0.8 MB was sent 32 times in 20 s after a feed node's death, and a bystander missed half
of its refreshes. One arrival at a dense spot did the same, as did a snapshot above 16 MiB on any link.

**Cause.** The snapshot and the deltas behind it counted against the window of 30 updates and 16 MiB. Any snapshot that took over 0.5 s
therefore ended its own stream, and its acknowledgement started the next one.

**Fix.** `SendWindow` omits the largest update from the byte limit, and applies the update limit only once the other updates are as large as
that one. Until then, continuing is cheaper than another snapshot. It remembers the size until the edge has caught up. Exempting only
snapshots would not have covered an arrival, whose cells come in a delta.

Reading `FeedNodeSelector` showed the same mistake twice more:

- A return to the preferred node was abandoned after 0.5 s and repeated every 5 to 10 s. It now awaits its snapshot, and failed returns back off.
- A candidate's timeout stopped doubling at 8 s, so a slower snapshot was always abandoned. It now doubles up to 128 s.

**Cost.** After a large update, an edge on a link that cannot carry its steady feed lags by up to that update's transmission time before it
gets a snapshot. A snapshot above the connection's queue limit of 64 MiB still closes the connection.

**Tests.** `LargeSnapshot.*` and `SendWindow.*` in `tests/replica/large_view_test.cpp`.
