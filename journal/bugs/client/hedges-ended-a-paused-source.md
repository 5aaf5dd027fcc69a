# A hedge ended a source that was only paused

**Found by** an independent tester (a model), before the release.

**Symptom.** A source was paused for 1.5 s beside servers that load for 4 s. Its players froze for 2.8 s, and for 1.5 s in 0.5.0.

**Cause.** The log keeps two instances of a session, so [the first hedge](hedged-recoveries.md) ended the source's.

**Fix.** Hedging is reverted. Asking the source's server as soon as it answers would still add a new load to the pause, here 500 ms.

**Test.** `RendererContract.a_source_returns_from_a_stall_of_1500_ms_while_its_replacements_load`.

**Cost.** The recoveries that hedging had shortened take as long as in 0.5.0.
