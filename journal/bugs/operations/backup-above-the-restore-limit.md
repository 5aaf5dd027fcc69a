# `backup` wrote a file that `restore` refuses

**Found by** a model that read the code.

**Symptom and cause.** Only `restore` checked the limit of 512 MiB. So `backup` reported success for a larger world, and with `--force`
it replaced the last file that could be restored. No real world of that size was run.

**Fix.** `backup` exits with 1, names both sizes and writes nothing. A world that a restore has replaced is still saved at any size,
since the file is its only copy.

**Test.** `test_a_backup_above_the_size_limit_of_restore_fails_and_replaces_no_file` pads the leader's reply in a proxy. Without the fix,
it fails on the exit status and the message, because the padded file also has a wrong checksum.
