# One fast renderer creation put the next two slow ones back on the worker

**Found by** an independent tester (a model), with a game that reuses the contexts of destroyed renderers.

**Symptom.** Residents froze for 400 to 800 ms again and again, while a game whose every creation took 400 ms froze nobody.

**Cause.** `RendererFactory` counted only consecutive slow creations. Its samples at the start also reused a destroyed renderer's context.

**Fix.** The start's two samples live together, beside an untimed one. Without that one, the first sample still reused the context of the
workers' check of the settings, and one freeze remained. The count is reset only once fast creations have amortized the slow ones' time, at 0.1 ms each, so
one miss of 400 ms keeps the threads for 4,000 hits. A creation that has not blocked counts with its CPU time, which omits preemptions.
Keeping the threads forever was rejected: two stalls of the machine, days apart, would give a cheap game a thread per session.

Another independent tester (a model) then showed that a game with only two contexts no longer started. The samples now overlap only up to
`max_sessions`, and one that throws is repeated alone (`the_measurement_needs_only_one_renderer_at_a_time`).

**Tests.** `RendererFactoryTest.a_slow_creation_after_fast_ones_gets_a_thread` and `the_measurement_reuses_no_destroyed_renderer`.

**Cost.** One more creation at the start, four system calls per creation, and threads for such a game's fast creations too.

**Open.** A game whose creations are fast at the start, as from a preallocated pool, still blocks a worker for its first two slow ones
(`RendererFactoryTest.known_issue_the_first_slow_creation_gets_a_thread`). No measurement predicts them, so only a declaration in `GameProfile` would help.
