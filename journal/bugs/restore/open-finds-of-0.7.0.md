# Open find: repeated restores raise the leader's memory

**Found by** an independent model's test of the operator's tools, on real processes, in a game without `twinrender::heap`.

**Symptom.** Three restores of 600 MB peaked at 7.0, 10.9 and 14.8 times the backup, where the manual states 9. Six of seven runs exceeded it.
With `MALLOC_ARENA_MAX=1`, ten restores stayed at 7.6.

**Suspected cause.** `retain_freed_memory` disables trimming, and the glibc arena of each of the four admin threads keeps the peak of an upload and its
migration. By reading, `compute_backup_size_max` counts that memory as used, and can refuse the undoing of a restore.

**Proposed fix.** Stage restores on one thread, or call `malloc_trim` afterwards. None was tried.
