# `restore` committed the migration of an outdated program

**Found by** a tester (a model), by reading, and then shown on real processes.

**Symptom.** A program of another build than the cluster's, with the same rules version, ran its own `migrate_state()`, and all nodes loaded the result.
The manual allows such builds: a corrected migration may keep its version.

**Cause.** The [conversion in the command](migration-on-a-second-thread.md) compared only versions.

**Fix.** The command converts only if the GNU build ids of its program and libraries equal the leader's, which `status --json` has as `build_id`. Otherwise the leader
converts. Always using the leader would also cover rules that a program loads from files, but a long migration there stops play and costs up to one election per voter.

**Test.** `operations.test_another_build_of_the_same_rules_version_converts_no_backup`.

**Cost.** That stop, if the operator's machine has another build or other libraries than the leader's.
