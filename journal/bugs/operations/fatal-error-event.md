# A logic node's fatal error was no log event

**Found by** an independent tester (a model).

**Symptom.** After a disk error, a collector of JSON lines saw the log end without a cause.

**Cause.** Only the command line's `error:` line had it.

**Fix.** The node logs `failed` with the cause. The plain line still follows, since scripts may read it. An error before `started` has only that line.

**Test.** `test_a_single_voter_continues_from_a_copy_only_if_the_operator_accepts_that`.
