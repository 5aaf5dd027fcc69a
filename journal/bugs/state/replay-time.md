# A restart replayed expensive entries for over 5 s

**Found by** a model that tested large worlds on real processes.

**Symptom.** With timers that took three quarters of each node's time, a restart of all voters stopped frames for up to 7.4
s.

**Cause.** Only the number and the size of the entries made a snapshot due.

**Fix.** A node measures the time that its replica spends on entries, and starts a snapshot after 1 to 1.35 s of it,
depending on its rank.

That still exceeded 5 s in about one of four runs. A restart also replays the entries during an unfinished snapshot, which took one part per entry, and
after an outage all periodic timers fire in the same few entries. A snapshot now gets one part per 5 ms of applying. A lack of idle cores prevented a valid
repetition of the original case. With rules that sleep for 14 ms per tick, six restarts stopped frames for 1.3 to 1.7 s instead of 2.0 to 3.4 s
(about 4% and 28% stolen CPU time).

Bounding each batch of a replay by time was rejected on paper: a restarted leader could then win the election while it still replays.

**Tests.** `Snapshot.bounds_the_time_that_a_restart_spends_on_expensive_entries` and `.of_many_parts_finishes_within_few_expensive_entries`.

**Cost.** A node that applies entries for over 13% of its time takes more snapshots: one every 1.3 to 1.8 s at 75%.

**Not fixed.** In virtual time, with rules that block their node and four restarts 19 s apart, the feed stops for at most 2.3 s at 75% load and 3.1 s at 85%, for timer periods
of up to 60 s. With a period of 5 s it stops for 7 s at 90% and 12 to 13 s at 95%, though not at the first restart. The likely cause is that overdue timers fire in one entry and then stay together.
The tests are `ExpensiveRules.feed_resumes_within_5_s_of_a_restart_at_75_percent_load`, which fails with one part per entry, and `.known_issue_*`.
