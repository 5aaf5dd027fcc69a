# An old disk and a removed voter forked the log

**Found by** an independent model that tested consensus on real processes. 47 to 55 acknowledged taps were lost.

**Cause.** The gate awaited only the voters of the old log.

**Fix.** At its first gate, an unconfirmed disk also needs a majority of the configured voters, or a new commit. Later gates of a process use
the log's membership, since its configuration may be outdated by then.

**Test.** `RemovedVoter.*` in `tests/consensus/rollback_test.cpp`.
