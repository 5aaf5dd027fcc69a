# A key reload could use a logic node's destroyed backend service

**Found by** ThreadSanitizer, in `daemon.RunningClusterTest.a_new_key_issues_tokens_only_once_every_edge_has_it`.

**Symptom.** A data race between the reload of a SIGHUP and the node's destructor. With a `backend_address`, it is a use after free.

**Cause.** The reload ran on a thread of the event log, which outlives almost every other member.

**Fix.** Each daemon has a queue for reloads, which is declared after everything that they use. The log runs no tasks.

**Test.** That test, with the `tsan` preset. It failed 3 of 3 runs before the fix.
