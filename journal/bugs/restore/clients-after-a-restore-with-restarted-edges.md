# Running clients hung after a restore if the edges had restarted

**Found by** a model that tested the operator's procedures, in three forms.

| Trigger | The client got neither a frame nor an event for |
| --- | --- |
| The edges start after the restore | The age of the backup |
| They start before it | The age of the lost cluster |
| The lost cluster had a higher clock epoch | Ever |

**Cause.** Only running edges make a restored tier continue the ticks and the epoch. A client took any higher epoch, even with ticks
that it had passed, and ignored any lower one.

**Options.** A client that reports its tick could push the whole cluster's clock. Advancing by the wall clock trusts that clock, and
helps neither before the restore nor with epochs after the backup. An identity alone has no order, so it cannot tell a new history from
an edge that is cut off, and a cold copy holds the old identity.

**Fix.** The state has a `HistoryId`, which reaches edges in each feed snapshot and clients in each handshake. `HistoryFilter` hides an
edge from the client if its cluster or epoch differs and its clock does not continue the client's. If that history commits for 2 s
while the client's commits nothing, the client ends with `session_rolled_back`. A join takes no clock from an edge without a feed.

**Cost.** Such a client ends even if it lost no input, since its ticks must rise. If the edges of a new cluster run before the restore,
reconnecting players open sessions there, and `restore` then needs `--allow-other-cluster`. The client protocol has version 6.

**Tests.** `ColdCopy.ends_a_running_client_if_no_edge_remembers_its_ticks` and `tests/client/history_test.cpp`.
