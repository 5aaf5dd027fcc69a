# One worker saturated while the others slept

**Found by** a study of a host that loses CPU time in short slices.

**Symptom.** An edge with two workers missed up to 8% of all refreshes, and shed sessions, while half of its remaining CPU time was idle.

**Cause.** Arrivals filled one worker to a third of its capacity, and a session cannot change its worker.

**Fix.** A worker takes at most 72 sessions while another is empty, and lightly loaded workers [share a core](../../worker-balance.md).

**Cost.** About 4% of the sessions per core, on edges with more sessions than that.

**Tests.** `WorkerPlacement.no_worker_saturates_beside_an_idle_one_*` and `WakeChain`.
