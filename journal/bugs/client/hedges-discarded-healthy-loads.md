# Hedges kept an endless load and discarded healthy ones

**Found by** an independent tester (a model), before the release.

**Symptom.** A recovery met one server whose renderers never load, and then three that load for 480 ms. It took 2.7 s, and 1.95 s in 0.5.0.

**Cause.** [A hedged recovery](hedged-recoveries.md) kept its first twin, and replaced each later one after 450 ms.

**Fix.** Hedging is reverted. Longer intervals would have served this case, but not [a paused source](hedges-ended-a-paused-source.md).

**Test.** `RendererContract.a_recovery_awaits_a_load_of_480_ms_after_a_server_whose_renderer_never_loads`.
