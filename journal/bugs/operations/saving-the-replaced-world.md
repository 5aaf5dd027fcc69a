# `restore` replaced the world and then failed to save the old one

**Found by** two models, which tested the operator's procedures and other platforms.

**Symptom.** A second restore into a new cluster said that nothing was changed. Without hard links, `backup` failed as well.

**Cause.** Such a restore always lands on the same tick, so the default name existed. Files got their name from `link`.

**Fix.** The default name gets a suffix until it is free, and the message that nothing was changed precedes every change. A file gets
its name from `renameat2`, else from `link`, else by an exclusive creation and a rename, during which it is briefly empty.

**Test.** `test_a_restore_saves_the_replaced_world_although_its_default_name_exists` in `tests/operations/backup_test.py`. The missing hard links were
checked by injecting errors with strace.
