# Engines inherited the edge's raised descriptor limit

**Found by** an independent model's test of that area.

**Symptom.** An engine had a soft `RLIMIT_NOFILE` of 20,000 where the edge had started with 1,024, which `select()` does not survive. A launcher that closed
the inherited descriptors was told that no edge had started it.

**Cause.** The edge raises its own limit, and `posix_spawn()` cannot set one.

**Fix.** The edge uses `vfork()`, and the child restores the initial limit. `prlimit()` after the start would race with a launcher's fork, and with an engine that raises
its own limit. The examples' message and the manual name the descriptors.

**Tests.** `engine.EngineRendererTest.the_engine_gets_the_descriptor_limit*`, and `installed_engine_test.sh` for the message.
