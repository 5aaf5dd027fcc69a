# An assumed outage excused the rest of a run

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** With one of four voters dead, the leader and a follower restarted together, and play continued. All edges then died for the last 9 s, and `run` and `check` exited with 0.
- **Cause.** The checker derived outages from the fault records alone. They overlapped, so it took both voters for waiting in their gates forever. In fact the leader had lingered until the follower had passed.
- **Fix.** A frame needs a commit within the preceding second. Such a frame ends a wait for gates, if the running voters are a quorum. Its tick counts, not only its time: the fix's tester
  showed that a frame which a radio stall had delayed passed for a proof. The 5 s after a restart's own window still excuse gaps, also if play has not stopped.
- **Tests.** The cases `frames_prove_*` of `tests/history/promises_test.cpp`. Four earlier cases had frames for 8 s of an endless outage, which is this bug. Their gaps now begin with the outage, and still
  last beyond the 5 s that a finished one would excuse.
