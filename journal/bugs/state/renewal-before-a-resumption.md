# A restarted application that edges refused lost its avatar

**Found by** an independent model tester of the clients.

**Symptom.** Edges refused new handles for 128 s. Each then got `session_closed`, although it had probed throughout.

**Cause.** A handle renewed its session only after its first frame.

**Fix.** It renews from its first probes on. The log ignores the renewal of a session that does not exist.

**Test.** `RefusedClient.keeps_the_session_that_it_waits_to_resume`.

**Cost.** A join that waits causes one command per 2 s.
