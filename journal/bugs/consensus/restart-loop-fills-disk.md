# Each failed start took 16 MiB

**Found by** a model that tested storage on real processes.

**Symptom.** With its admin port in use, a single voter filled 1.1 GiB in 70 starts, and then could not start at all.

**Cause.** Each start opens a preallocated segment, and only a snapshot freed one.

**Fix.** Before its first write, a start removes the earlier segments without entries, except the last readable one, which
holds the term. It truncates the others that are less than half full. Damaged segments stay as they are. Binding the port
first would have covered only that one cause of a loop.

**Tests.** `RealFiles.starts_without_a_snapshot_do_not_fill_the_disk`.

**Cost.** A truncated segment is deleted instead of reused, so a start writes one more spare in the background. A directory
that an earlier release has filled needs 16 MiB free to start.
