# Leaving or duplicating a degrading host

## Problem

With every frame remote, evacuations were 40 to 70% of the frozen handovers, since they start once the picture freezes. 9 to 23% of the handovers were overdue, and
stalls without any fault caused thousands of hedges and up to 354 switches without the gate. Two runs of 10,000 players on 63 machines, with a probe on every path, showed what the hosts do:

- The median delay of a host's paths never exceeded 100 ms. Most slowdowns lasted 1 to 10 s and passed. Eight or more stalls of 40 to 100 ms hit a host that had shown no delay before.
- Evacuations began 4 s after the first misses on one host, and after the slowdown's end on another. 154 of 194 froze.
- 20 and 25 of the 175 servers were rated slow at some time, each for at least 12 s.

## Models

The simulated figures have one run per cell. A rush hour has 400 players on 16 sites and about 40 servers, which run in pairs on 12 hosts, for 45 s with 10 s of warm-up.
Each host stalls its edges in slices of 3 to 8 ms on average. The harness is not in the repository.

| Model | Hosts |
| --- | --- |
| Collapse | Two hosts lose 5 to 90% of their time within 12 s, and stay there. Each host's datagrams pass one queue that stalls like its edges, and needs 15% of a core. 32 s. |
| Episodes | The same queue. One host loses half of its time, and every host 45 to 72% for about 5 s in 35. Two seeds. One crowded host decides the first, and small changes double its figures. |
| Trace | The delays of the 12 worst real hosts, doubled. They do not depend on the load. |

## Three policies

`MarginMonitor` puts a source at risk once the edge and the downlink have held frames for 40 ms twice within 1.5 s. `SlowdownPolicy` then decides. Each cell has frozen and completed handovers, missed refreshes and overdue handovers.

| Policy | Collapse | Episodes | | Trace |
| --- | --- | --- | --- | --- |
| **`stay`**, the default | 45 of 134, 1.25%, 0% | 42 of 243, 0.69%, 0% | 10 of 186, 0.21%, 0% | 1 of 241, 0.24%, 0% |
| `standby` | 2 of 139, 0.004%, 7.3% | 155 of 432, 1.43%, 11.7% | 77 of 348, 0.30%, 6.7% | 46 of 320, 0.11%, 0.9% |
| `leave` | 0 of 143, 0.003%, 7.1% | 317 of 915, 2.11%, 17.5% | 159 of 722, 0.36%, 17.9% | 125 of 396, 0.20%, 1.0% |

**Acting early removes the freeze of a simulated collapse, and multiplies that of slowdowns which pass.** The real hosts showed only the latter, so `stay` is the default. A handover needs 0.5 s without a miss
before its request and 0.5 s for its twin, and a real slowdown rarely gives that much warning. The players of one host are also 8% of a run's handovers, so moving them to other sites alone breaks the guard on overdue handovers.
In the episodes, the twins add up to 23% to the datagrams, and probably saturate the queues of other hosts, which admission cannot see.

A standby is better than leaving wherever slowdowns pass, since it moves only the players who would miss a refresh. It compares every pair, but prepares the blend only when the source's frames run out.
One that is not needed is reported like a hedge, as a cancelled recovery.

On real processes, 300 players had two edge hosts of one core each. A real-time process took 20 to 92% of one core within 8 s, in slices of 1 to 10 ms, and then 92% for 2 s. The edges needed a third of it.
The hypervisor took at most 2.2%. Two seeds:

| Policy | Missed, % | Frozen handovers | Ungated switches |
| --- | --- | --- | --- |
| `stay` | 8.6, 8.4 | 45 of 126, 31 of 112 | 133, 145 |
| `standby` | 1.3, 6.2 | 120 of 261, 68 of 155 | 0, 109 |
| `leave` | 5.2, 3.0 | 66 of 187, 125 of 251 | 88, 25 |

**Both precautions come too late there.** Such short slices probably delay no frame by 40 ms until the core is saturated. The edge's utilization would warn sooner than any delay, and was not tried.

## What was tried

These runs had earlier versions of the playout delay and of the edge's wait for requests, in which `stay` froze 24, 19, 14 and 0 handovers. They requested no twin within 0.5 s of a freeze, unless the risk had lasted 1.5 s.
That rule lowered the count of frozen handovers and helped no player, so it was dropped.

| Variant | Frozen in the collapse, the episodes and the trace | Finding |
| --- | --- | --- |
| Standby at a delay of 40 ms | 5, 92, 10, 10 | Switching only when the due frame itself is missing froze 14 in the collapse. |
| At 60 ms | 36, 63, 14, 5 | Too late for a collapse |
| Once delays of 40 ms have recurred for 1 s | 26, 58, 14, 7 | Waiting does not tell a collapse from an episode. |
| Once delays of 28 ms have recurred for 3 s | 27, 79, 11, 6 | Nor does a long precursor. |
| Leaving with the last three triggers | 19, 165, 25, 25; 7, 153, 39, 6; 17, 115, 28, 10 | |
| The edge adds the delays that three quarters of its sessions share to its stall sum, so that they leave for a sibling | Not run, 44, 41, 2 | A sum over 20 s moves players after the slowdown. |
| A standby from 600 ms of that sum | 25, 71, 46, 3 | It also comes too late for a collapse. From 150 ms, it added half to the datagrams, and up to tripled the missed refreshes. |
| Those delays only weigh arrivals between siblings | Not run, 34, 23, not run | No gain on four seeds, nor from diverting arrivals for 1.5 s after them |

Keeping the old stream as a fallback after a switch was not built: the stream epoch must rise, and going back would be a return.

My wrong guess was that a twin from spare capacity can only help. It moves the slowdown's misses into a handover's window, and its traffic goes to hosts whose spare capacity is unknown.

## Changes of the default

They were measured together, in the episodes on two seeds, before the gradual playout delay: cancelled hedges fell from 462 to 20, ungated switches from 16 to 0, and missed refreshes from 0.21 and 0.85% to 0.19 and 0.73%.
Frozen handovers were 7 and 34 before, and 6 and 40 afterwards. Each change has a test of its own.

| Change | Its effect |
| --- | --- |
| [A long path outwaits a stall](bugs/client/stalls-of-a-long-path.md) | The hedges and the ungated switches |
| [A recovered server takes arrivals after 1.5 s](bugs/edge/slow-rating-outlasted-the-slowdown.md) | The model had no overdue handover before or after. |
| A twin that has passed the gate is displayed once the source's frame is missing, whatever its probation | A stall or crash of the source late in an overlap costs no refresh. |

On the 63 machines, two runs with these and other changes had 2 and 0 ungated switches, 74 and 147 hedges, and 1.2 and 7.7% overdue handovers. The release had 170, 1,086 and 2.0% between them, on hosts that lost less time.

## Open

- A host that stays slow decided both of those runs. Its players missed refreshes steadily, so 15 of 48 and 22 of 60 evacuations froze. Avoiding it entirely would break the guard on overdue handovers.
- Neither precaution has run on separate machines.
- `MarginMonitor` underestimates a stall for some sessions, probably those whose frames wait for their state. A third of the standbys ended early beside stalls of 65 ms.
