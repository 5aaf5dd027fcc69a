# `cluster up` reported a starting node as exited under ThreadSanitizer

**Found by** a developer (a model), who ran the tests with the `tsan` preset.

**Symptom.** Two tests failed with "edge-a has exited" and an empty log. On two cores, 2 of 12 repeats failed.

**Cause.** `spawn_process` relied on `vfork` to suspend the parent until the child held its lock. ThreadSanitizer replaces it with `fork`.

**Fix.** The parent also waits for a pipe that the child closes after `prepare_child`. 0 of 12 repeats failed. It costs four system calls per process.

**Test.** `runner.SpawnProcess.returns_after_prepare_child`, which can fail only with the `tsan` preset.
