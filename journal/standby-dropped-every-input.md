# A lagging standby dropped every input

**Found by** an independent tester (a model).

**Symptom.** An edge sent its commands through a standby that was a tick or more behind it. Frames continued, but none of its inputs was applied
for up to 17 s.

**Cause.** A node refilled its quota of forwarded inputs only while its queue was empty. A node behind the edge queues a clock command before
each request's inputs.

**Fix.** It refills the quota while the queue holds no input, which still bounds a new leader's first burst.

**Test.** `SlowNodeTest.standby_that_is_behind_the_edge_forwards_its_inputs`.
