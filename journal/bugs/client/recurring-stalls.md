# Handovers froze at a session's second stall

**Found by** model testers of earlier releases: brief CPU stalls, as from stolen time or a logic node's start, break the p99 freeze.

**Cause.** A clean link has about 25 ms of slack, and a session's forecast needs two gaps. The first two stalls thus both froze.

**Fix.** For 10 s after any gap, a handover gets the whole latency budget, unless an edge is busy. The trials are simulated, with 80 handovers per cell:

| Frozen handovers | Before | A lead of 47 ms near every handover | Slack for 3 s after one gap |
| --- | --- | --- | --- |
| Pose age p99 on the reference link, guard 50 ms | 36 | **52** | 36 |
| One stall of 20 / 30 / 40 / 60 ms | 0 / 27 / 77 / 80 | 0 / 7 / 27 / 80 | 0 / 27 / 77 / 80 |
| Stalls of 60 ms every 1.8 s, from 3 s | 80 | 80 | 1 |

The longer lead misses a guard, since an application that sets its pose once per refresh has pose ages of whole ticks, so it was dropped.

The first version ignored busy edges. On an edge with 90% of the CPU time that it needed, its earlier requests caused 8 recovery attempts instead of 0, and 14% more missed
refreshes. With the exception, missed refreshes at limits of 50 to 90% are within 0.4% of those before.

On real processes I also ran the logic nodes at a nice value of 10. Two of three runs were far worse than without it, so it was
dropped. [All runs](../../handover-matrix.md) are listed separately.

**Test.** `EdgeStall.freezes_no_handover_soon_after_a_single_earlier_one`.

**Cost.** After one gap, the handovers of the next 10 s have a pose age of about 135 ms instead of 35, and predicted frames.

**Open.** A first stall of over 25 ms still freezes: `KnownIssue.handovers_bridge_a_brief_cpu_stall`.
