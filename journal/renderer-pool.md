# Pooled renderers on their own threads

## Problem

A worker created, called and destroyed its sessions' renderers itself, or waited for a thread that did. A study of 0.5.2 with an OpenGL ES game
and Godot found, on real processes:

| Trigger | 0.5.2 |
| --- | --- |
| Fences of 4, 6 and 8 ms | 3, 2 and 1 sessions per worker, on an idle CPU |
| One hung renderer on the first of four workers | All 11 other players froze. |
| A load of 3 s | Recoveries of 3.1 s and joins of 6.1 s |
| An edge's start | Workers + 4 loads: 204 s with 64 workers |
| Engine processes with 4 ms of CPU time per frame, on two cores | All 16 players were admitted, and missed half their refreshes. |

These figures are carried over, and were not repeated on 0.5.2.

## Decisions

**One thread per renderer, for both interfaces.** A graphics context belongs to the thread that creates it, and only a thread can be left behind in
a call that never returns. A synchronous `Renderer` is then an asynchronous one that completes within its call, so released games get the same isolation
without a change. Not built: calling `AsyncRenderer` on the worker, which saves a copy of the scene and a thread switch but trusts the game never to block;
and a shared thread pool, which a few hung calls would exhaust.

**The game declares inline renderers.** `RendererFactory` guessed from creation times, and [guessed wrong](bugs/edge/pooled-renderers-on-the-worker.md) whenever a
later call was slower. No measurement predicts a hang, so the safe mode is the default.

**The renderer pushes.** It reports completions, failures and usage to a listener, which wakes the worker. Polling would add up to 4 ms to each frame. Creation
and reset simply block, so the interface has no loading state.

**Loads belong to the pool, not to a request.** [The plain queue](bugs/edge/cpu-bound-renderer-creation.md) failed for three reasons: recoveries waited behind it,
clients that timed out left their loads unused, and the loads' CPU time counted as the cost of frames. Now recoveries take a reserve, every load ends in the pool, and its
CPU time is subtracted. Loads overlap by the ratio of their CPU time to the shortest load's duration. The latest duration would include waiting for a core, and so allow ever more loads.
Running loads at idle priority was rejected: an unprivileged thread cannot return from it, and engine processes would inherit it.

**48 spare renderers.** An idle edge cannot know its neighbors' load. The goal was the 24 players of a dead server, and as many again serve joins and handovers
while loads replace them. Capacity and memory bound the number for heavy engines.

**Child processes are measured.** A released game that starts its own engine process reports nothing, so the renderer's thread reads its descendants' CPU clocks. The
machine's total CPU time was not used, since it includes other tenants.

## What the first version got wrong

Each was found by a measurement, and each gain is that of the change alone. The figures are simulated: 30 players, 150 handovers, 0.1% loss.

**Clients must know the latency.** An inline renderer's time is part of the measured round trip. A pooled one's was not, and came out of the slack. The edge now
states the median of 15 frames. Hiding it in the echoed time was rejected, since the client would take the path for a long one and add 22 ms.

| Latency | Missed refreshes | Predicted frames | Pose age p99 |
| --- | --- | --- | --- |
| 4 ms | 0.009% → 0 | 1.0% → 0 | 52 → 36 ms |
| 8 ms | 0.081% → 0 | 13% → 0 | 136 → 36 ms |
| 16 ms | 0.40% → 0 | 72% → 0 | 136 → 52 ms |
| 40 ms | 4.4% → 0.21%, and no handover completed before | 0 → 3% | 69 → 136 ms |

With less slack, clients ask for more protection: the tiny game's frames grew from 617 to about 850 bytes, already at 4 ms.

**A due tick must wait for a buffer.** Dropping it lost every tick beyond the third after a stall that the slack covered. With stalls of 70 ms, 0 of 4 players were unaffected,
and now 4 are. At 40 ms of latency and 1% loss, missed refreshes fell from 4.7% to 0.006%, and frozen handovers from 87 to 0.

**Submissions need pacing.** Submitting is cheap, so an overloaded worker submitted every due frame, and `FrameQueue` chose nothing. At 144% load, 0 of 12 players were unaffected;
with `EncodingPacer`, 7 were, and 5 after the change above. Its first version encoded all completed frames before it submitted any, so worker and renderers took turns, and a
fence of 4 ms cost 17% of the frames.

**An edge crashed when it stopped during a long load**, because `main` destroyed the game under the thread. A reviewing model found it. The process now ends without destructors in that case.

## Why handovers froze on real processes

The client adds the render latency to the round trip, but keeps its lead below two ticks for the pose age. A latency of 8 ms thus leaves 17 ms of playout delay instead of 25.
The simulator had not shown it because its edges never stalled. With six edges that together stall twice per second, these many of 100 simulated handovers froze:

| Stall | No latency | 8 ms | 8 ms, and the worker polls when a request arrives |
| --- | --- | --- | --- |
| 14 ms | 0 | 0 | 0 |
| 16 ms | Not run | 7 | 0 |
| 18 ms | 0 | 17 | 7 |
| 20 ms | Not run | 31 | 20 |

A request had waited up to 4 ms for the worker's timer. The rest of the latency can only come out of the pose age, which would be 52 ms, against a guard of 50. A second
rendering could hide that for games that have one, and was not built for this case.

## Open

[The CPU controller](cpu-controller.md) handles pooled renderers that overload their cores or their device.
Encoders still run, and are created and destroyed, on the worker, since a `StreamCodec` belongs to one thread. `simulate` uses only inline renderers.

## Results

On real processes, in a virtual machine that other builds and tests saturated. These are all runs. The study's own cases use a synchronous `Renderer`, unchanged, through the installed package.

| Trigger | Result | Stolen CPU time |
| --- | --- | --- |
| Fences of 6 ms on two workers | 16 of 16 players at the full rate, twice | Not recorded |
| One hung engine process | No other player froze for over 50 ms, twice | Not recorded |
| A load of 3 s, and 24 players of a killed edge | Recoveries in 200 ms and joins in 0.1 s, twice | Not recorded |
| An edge's start, with 16 workers and loads of 1 s | 2.2 and 2.3 s | Not recorded |
| Engine processes with 4 ms per frame, on two cores | 5 or 6 admitted. Before clients knew the latency, they missed 2.0, 2.2 and 0.1%; afterwards 0.0%. | 24, 10, 4 and 7% |

`benchmarks/renderer_pool.py build/release/bin/emulated_engine --output DIR` uses an `AsyncRenderer` with a load of 3 s, a latency of 8 ms and a destructor of 200 ms:

| Experiment | Result | Stolen CPU time |
| --- | --- | --- |
| `recoveries` | The last of 24 after 217, 467 and 233 ms | 4, 43 and 19% |
| `arrivals` | 26 residents of a capacity of 31 missed 0.03% beside 50 arrivals | 4% |
| `handovers` | **Failed:** 2 of 197, 30 of 238 and 8 of 228 froze. The inline stand-in game failed too, with 4 of 198. | 43, 19 and 39%; 28% |
| `fence` | **Inconclusive:** without and with a fence, 4 and 12, 2 and 7, and 16 and 3 sessions were served. The first pair preceded `EncodingPacer`. | 8, 31 and 7% |

Most gaps of `handovers` hit several edges at once, which suggests the machine. In the last pair of `fence`, on cores that other jobs shared, 19 sessions were admitted and most were then limited to about
10 frames per second; the cause was not traced. Both goals hold in the simulator, and need a run on a quiet machine.

One later run on 3e50c87, beside three history checks and without a record of the stolen time, passed `fence` with 13 and 14 sessions. It **failed `handovers` again**, with
8 of 240 frozen and a p99 of 17 ms, although it missed only 0.015% of all refreshes. The machine may therefore not be the only cause.

Edge CPU time per frame of the stand-in game, with 150 players on one edge and 6.5% stolen: 37.1, 41.7 and 44.2 µs for 0.5.2, and in alternating runs 36.3, 43.0 and 43.2 µs for this build.
On pooled threads it took 95 µs in one run, so `has_inline_renderers` saves about 50 µs per frame.

At dc09db0, one run of `benchmarks/renderer_pool.py --experiments handovers` on 32 quiet cores completed all 240 handovers, and missed no refresh.

All four experiments then ran on a quiet machine with 32 cores, beside other benchmarks on other cores. `fence` also ran at 43beb6e.

| Experiment | Runs at 3cf7ff5 | Result |
| --- | --- | --- |
| `handovers` | 6 | None of 1,440 froze. At most 0.002% of the refreshes were missed, and the pose age p99 was 36 ms. |
| `recoveries` | 6 | All 24 within 117 to 133 ms |
| `arrivals` | 3 | 33 to 35 sessions of a capacity of 39 to 41 missed nothing. |
| `fence`, sessions without and with it | 3 | 10 and 12, **13 and 8**, 13 and 13 |
| The same at 43beb6e | 6 | **12 and 10**, 10 and 12, 13 and 13, 14 and 17, 5 and 14, 13 and 13 |

The nine pairs of `fence` sum to 103 and 112 sessions, so the fence costs nothing on average. Two pairs miss 90%, since the count varies more between runs than with the fence.
