# A loading renderer was never joined, and a long warm-up cancelled every handover

**Found by** independent models, which tested the game interfaces and large worlds.

**Symptom.** With `is_ready()` false for 500 ms no frame ever came. With `warmup_tick_count = 180` every handover ended as `twin_late`.

**Cause.** The client's 450 ms for a first frame and 3 s for the gate included both, and each retry created a new renderer.

**Fix.** `StreamStatus::is_preparing` says that an instance has its state and still loads or warms up. The deadlines move while it
is set. `PreparationTimer` bounds that, since one server's renderer may never load: 1 s for a join, 0.4 s for a recovery and 10 s
for a handover, or twice the longest successful preparation. Each timeout doubles it, but after a success only from the fourth on.
A first version shared one timeout between handovers and recoveries, and an independent model showed that a timed-out handover
then delayed a recovery by 40 s. Poses requested during a load extend the history, so that it is current.

**Tests.** `RendererContract`, for loads of 0.8 s, 6 s and without end, and a warm-up of 300 ticks.

**Cost and limits.** One byte per status. A server whose renderer never loads costs a join 1 s instead of 0.45 s, and a handover 10 s instead
of 3 s. A first join repeats a load of over 1 s. A load of over about 1.5 s makes recoveries exceed 2 s.
The 0.4 s proved too short: see [recoveries-that-load-together.md](../client/recoveries-that-load-together.md).
