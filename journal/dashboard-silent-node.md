# One silent node slowed the whole dashboard

**Found by** two models that tested the operator's tools.

**Symptom.** While an edge was paused, the dashboard sampled every 3 s instead of every second.

**Cause.** A sample waited for every reply, up to the timeout of 2 s, and then the thread slept for 1 s.

**Fix.** Each node has a query of its own, which may span samples. A sample waits 0.5 s, and takes each node's last reply.

**Test.** `StatusPoller.pending_query_delays_no_reply_and_is_not_repeated`.

**Cost.** A node that falls silent keeps its last status until the timeout, as before. Each pending query has a thread.
