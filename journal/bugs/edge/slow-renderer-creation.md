# A twin's creation and warm-up froze the residents

**Found by** an independent model, which tried renderers with realistic delays.

**Symptom.** A `create_renderer` of 500 ms froze every session of its worker. An `advance` of 1 ms froze them for 100 ms per twin.

**Cause.** The worker created the renderer, and replayed all 120 past poses, between two frames.

**Fix.** The replays of a worker get a quarter of each poll interval, and new poses queue behind the old ones. A join or recovery drops what
one such budget does not cover. After two creations of over 4 ms, which the edge measures at its start too, `RendererFactory` gives each renderer a
thread for its whole life. A loader thread that hands the renderer to the worker was rejected: game.h promises one thread, and a graphics context
belongs to the thread that creates it.

**Tests.** `RendererContract.a_costly_warm_up_does_not_freeze_the_residents` and `RendererFactoryTest`.

**Cost.** Such a renderer takes a thread, and two thread switches per call. It gets no `prefetch()`. Loads run at normal priority,
so [CPU-bound ones](cpu-bound-renderer-creation.md) compete with workers that have no `realtime_priority`.

**Open.** `render()` is synchronous, so one slow instance still delays its worker's other sessions, and shedding chooses by age, not by cost. Shedding the
costly one was not built: its scene would be as costly on the next edge.
