# One input whose rule threw ended every voter

**Found by** a model that reviewed the code, and then showed it on real processes.

**Symptom.** `apply_input` threw for one tap. Every voter exited, and again at each replay.

**Cause.** Nothing caught the exception.

**Options.** Halting with a condition still lets one player stop the world. Catching alone is deterministic, but keeps half of a
change, such as a debit without its credit.

**Fix.** Each call of the rules is a transaction of `EntityStore`, which an exception rolls back. An exception on one replica alone,
such as a failed allocation, is a divergence, which the state hashes find. Earlier logs are unaffected, since no earlier build got
past such an entry. The status counts the failures and describes the last. Each changed entity costs one more copy of 64 bytes.

**Not covered.** For `migrate_state`, see [throwing-migration.md](throwing-migration.md). Rules that crash or never return are not isolated.

**Tests.** `tests/logic/rule_failure_test.cpp`.
