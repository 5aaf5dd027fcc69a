# One silent node slowed the whole dashboard

**Found by** two models that tested the operator's tools.

**Symptom.** While an edge was paused, the dashboard sampled every 3 s instead of every second.

**Cause.** A sample waited for every reply, up to the timeout of 2 s, and then the thread slept for 1 s.

**Fix.** Each node has a query of its own, which may span samples. A sample waits 0.5 s, and takes each node's last reply.
A reviewing model showed that 1,100 silent edges then exhausted the descriptors. So at most 128 queries of failed nodes, and 128 of others, run at once.

**Tests.** `StatusPoller`.

**Cost.** A node that falls silent keeps its last status until the timeout, as before. Each pending query has a thread.
