# One refused join made a link-limited edge flood its link every 2 s

**Found by** an independent tester (a model), on real processes.

**Symptom.** Behind a lasting shaper, the oldest residents fell from 59 to as few as 32 frames per second while one player waited to join.

**Cause.** Each claim of a join without room [discarded the link's speed](lasting-link-limits.md) and the frame rate limits, every 2 s and without a backoff. It also reset the CPU probe's backoff.

**Fix.** A join discards only a speed that has not recurred, so a lasting limit is tested once.

**Test.** `LimitedServer.a_waiting_join_floods_a_lasting_link_limit_at_most_once`: 8 to 10 floods before and 1 after, in 5 seeds.

**Cost and limits.** After the end of a limit that has recurred, a join waits until the measurement has run out, for up to 12 s. A waiting recovery still repeats the test every 2 s.
A backoff would delay recoveries after a dip beyond 2 s, so it stays (`LimitedServer.known_issue_a_waiting_recovery_floods_*`).

**Open.** The manual promises that a join starts the test at once. That would flood a lasting limit again for each new join, so it was not restored.
After the end of a recurring limit, up to 52 joins were served within 13 s with 0, 2 or 40 residents, and 360 beside 40 residents within 18 s.
In 0.5.2, the crowd and a join beside 40 residents are in time at each of seven end times (`BusyEndedLimit`); which change did that was not traced.
With 0 or 2 residents, joins still wait (`IdleEndedLimitKnownIssue`).
