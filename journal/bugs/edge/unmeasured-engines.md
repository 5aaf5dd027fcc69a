# Admission missed engines' memory and their descendants

**Found by** an independent model's test of the clients, and another's review of the dependencies.

**Symptom.** An edge admitted 20 players where 6 fit if a launcher forked the engine, and measured 20 MB for engines of 1,802 MB. An engine with
`PR_SET_PDEATHSIG` was killed at its start.

**Cause.** A temporary thread started each engine. Its exit sent the parent-death signal, and passed the engine to the main thread, while the meter
listed the children of the renderer's thread.

**Fix.** The parent thread closes its descriptors and stays until the engine is reaped. The engine's supervisor measures the process group and its
descendants. That also covers two kinds that were never counted: members whose parent has exited, and processes that live for less than
the 1 s between two searches, whose time is in their parent's `cutime`.

The first version counted the pages that forked helpers share once per process: 16,793 MB for 1,918 MB in an independent model's test, and now 2,049 MB. If a process has
been forked without an exec, the meter subtracts each process's `Anonymous` beyond its `Pss_Anon`. That walks the page tables, so it happens once for a new process,
and then for one process per search, at most every 10 s each. The figure can lag by that time.

**Tests.** `ChildProcessMeter`, `RunningClusterTest.an_edge_measures_the_descendants_of_its_engines`, and `EngineRendererTest.the_usage_includes_*` and
`the_parent_thread_of_an_engine_outlives_it`.

**Cost.** One sleeping thread per engine, and one scan of `/proc` per second and edge.

**Limit.** A process that has left both the group and the tree, as a daemon does, is not counted.
