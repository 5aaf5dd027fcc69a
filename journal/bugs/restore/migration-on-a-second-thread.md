# A restore called the rules on a second thread

**Found by** a model's review, and shown on real processes.

**Symptom.** With rules that are not thread-safe, the restore of a backup of earlier rules made the leader halt with `diverged`. A corrupt
conversion would have been committed, since only the leader converts.

**Cause.** The leader ran `migrate_state()` on an HTTP thread while its event loop called `handle_timer()`.

**Fix.** `restore` converts the backup in its own process if its program has both versions of the rules. Otherwise, and for the admin API,
the leader loads and encodes the backup on the HTTP thread, and runs every call of the rules on its event loop. `RulesChain` keeps the
versions that it has read, so that no getter of the rules runs elsewhere either.

A mutex around the rules was rejected: it stops the ticks as long, and a script interpreter may be bound to its thread. The event loop alone was
rejected too: a migration that outlasts the election timeout deposes the leader, and its successor would start again.

A new tester (a model) found exactly that in the remaining path: with a migration of 400 ms, a command without the rules timed out after 85 terms. A node
now keeps its conversion for 5 minutes, so each voter converts at most once (`operations.test_a_restore_completes_although_its_migration_deposes_each_leader`).

**Test.** `operations.test_a_backup_of_earlier_rules_is_converted_on_the_thread_of_the_rules`, whose rules abort on a second thread.

**Cost.** The command holds the converted world in memory. A leader that converts applies no entry during `migrate_state()`, which can cost one election per voter.
