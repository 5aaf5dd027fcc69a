# A forced backup replaced a symbolic link

**Found by** an independent tester (a model).

**Symptom.** `backup --force LINK` succeeded, and the target kept the old backup. A FIFO became a regular file.

**Cause.** The temporary file was renamed to the given path.

**Fix.** With `--force` the command follows links, also to a missing target, and refuses anything but a regular file. Without it,
any existing link is still refused.

**Tests.** `operations.test_a_forced_backup_follows_links_and_refuses_special_files`.
