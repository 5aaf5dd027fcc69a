# An engine's output froze its player

**Found by** an independent model's test of the clients, and another's review of the dependencies.

**Symptom.** An engine that printed 8 KiB per frame ran at 32 to 38 frames per second, and 100 KB at once stopped the picture for up to 183 ms.

**Cause.** The supervisor read the pipe once per 200 ms, so the engine blocked in `write()`.

**Fix.** The supervisor polls the pipe, and reads it at most once per millisecond, which bounds its own CPU time.

**Test.** `EngineRendererTest.an_engine_that_prints_16_mib_meets_its_request_timeout`.

**Cost.** Up to two wake-ups of the supervisor per write of the engine, and 2,000 per second. Output above 64 MiB/s still blocks.
