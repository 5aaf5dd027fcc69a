# A recovery's retransmissions still filled a slow uplink

**Found by** an independent tester (a model), after [the first fix](recoveries-on-a-slow-uplink.md).

**Symptom.** At 160 and 200 kbit/s with a queue of 50 ms, a recovery took up to 5.7 s. With other seeds, the first fix's own test exceeded 2 s.

**Cause.** Every reduction depended on a measured queue, and a short queue drops instead of delaying. Probes of the dead source took 140 kbit/s, attach
retransmissions 340, the pose history 430 and updates for the dead source 70. A widened scope also counted as silent before one round trip had passed, which sent 48 more probes.

**Fix.**
- Unless the source was losing 15% of its datagrams, a recovery retransmits 10 probes per second, and doubles the attach's interval, which [was undone](recoveries-under-sudden-loss.md).
  That alone missed 2 s under sudden heavy loss, so the full rate returns for 1.5 s once no site has answered for 250 ms.
- For up to 1 s, two late replies postpone the widening and the distant probes. A probe's timeout includes the round trip.
- A replacement gets the history once, and again only if its status shows the loss while it loads. A lost source gets 10 updates per second.
- Each silent replacement adds 130 ms to the next one's timeout, up to 450 ms. Without that, 96 kbit/s exceeded 2 s.

| Longest simulated recovery from a kill or a tunnel of 7 s, in s | 64 kbit/s | 96 | 128 | 160 | 200 |
| --- | --- | --- | --- | --- | --- |
| Before | Over 6 | Over 6 | Over 6 | 4.3 | 1.9 |
| After | Over 6 | 1.8 | 0.8 | 0.6 | 0.5 |

Each cell covers 6 seeds, 8 sites, queues of 3, 10 and 100 packets, and round trips of 8 and 60 ms.

**Open.** The probes and updates of an outage take about 80 kbit/s, and the sweep of 64 sites more. So a recovery at 64 kbit/s may not end, and one after a tunnel
among 70 sites takes over 6 s at 96 kbit/s with a queue of 100 packets. At 64 kbit/s, a crash suffices: 3 of 12 recoveries exceed 2 s, although that of
`SlowUplink.recovery_from_a_crash_*` does not. So crashes and tunnels each have an expected failure.

**Tests.** `SlowUplink.*` and `KnownIssue.recovery_on_an_uplink_*`.

**Cost.** On an unlimited link with a round trip of 8 ms, frames resume 50 ms later after a long tunnel; at 100 ms, 65 ms sooner. A recovery from a kill takes as long as before,
except [under sudden loss](recoveries-under-sudden-loss.md).
A replacement whose history is lost starts without it. Five destinations that answer probes and then fall silent exceed 2 s.
