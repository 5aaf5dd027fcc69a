# A late `drain --cancel` made a stopping edge exit with an error

**Found by** a developer (a model), who read the calls between threads.

**Symptom.** After the drain of a SIGTERM had ended, and while the edge waited up to 1 s for its deregistration, `drain --cancel` ended the edge at once with a nonzero status, and without its last report.

**Cause.** The refusal was thrown on the event loop, where an exception is the node's failure.

**Fix.** The event loop returns the refusal, and the admin server's thread throws it.

**Test.** `operations.test_a_late_cancellation_of_a_drain_does_not_fail_the_edge`.
