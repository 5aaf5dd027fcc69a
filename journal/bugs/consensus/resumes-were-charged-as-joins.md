# Resumes and repeated joins were charged as calls of `open_session`

**Found by** a new tester (a model), on real processes. It came with the [entry budget](../../entry-budget.md).

**Symptom.** 200 resumes took 12 s after joins of 7 ms. Of 300 simultaneous joins of 10 ms, none got a frame between 0.5 and 6 s, and the last after 16 s.

**Cause.** Every attach with a join payload cost the time of the last `open_session`. A client repeats a join after 450 ms, and each repeat waited at the end of the queue, so the log served only abandoned attempts.

**Fix.** An attach to an open session bypasses the queue. Once an entry has opened a session, its queued attaches and detaches move to the front, and cost no time.

**Tests.** `LogicLoad.resumes_do_not_wait_for_the_time_of_joins` and `.repeated_attempts_of_waiting_joins_*`.
