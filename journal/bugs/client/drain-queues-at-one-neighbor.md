# A drain queued at one neighbor while another idled

**Found by** an independent model's test of that area, with 28 players and two neighbors whose renderers need 4 s of CPU time each.

**Symptom.** All players waited at the nearer neighbor. The drain ran into its 60 s, and 5 to 9 players switched without the gate.

**Cause.** A handover awaited its twin's renderer for twice the edge's estimate plus 10 s, whatever the drain's deadline.

**Fix.** A twin whose stated delay exceeds half of the drain's remaining time is released, as after a refusal. If every neighbor is that slow, the
client returns to the one with the shortest queue (`LoadQueueFilter`). A probe's `join_load_delay_ms` cannot replace the twin's status, since it omits the
queued handovers. A refusal by the edge was not built: it knows neither the deadline nor whether another server is faster.

With that alone, the real drain still took 60 s and cut one player, at 20% stolen time: those who had reached the farther neighbor handed over to the nearer one, and took its loads.
The pool now serves departures before other handovers. The drain then took 53 and 40 s and cut nobody, at 10 and 7% stolen time. Its 20 loads take two neighbors at least 40 s.

**Tests.** `LoadDelayTest.drain_*`, `LoadQueueFilter` and `RendererThreadsTest.a_departure_gets`.

**Cost.** Each server that is passed counts as a cancelled handover. If none is faster, the wait starts 2 to 3 s later. Clients of 0.6.0 still queue.
