# Recoveries under sudden heavy loss exceed 2 s more often

**Found by** an independent tester (a model), before the release.

**Symptom.** Three of four edges were killed, and the radios lost 45% each way from then on. 9 of 216 recoveries exceeded 2 s, the longest
with 3.9 s. In 0.5.0, 1 of 216 did.

**Likely cause.** [The limit on retransmissions](retransmissions-on-a-slow-uplink.md) depends on the dead source's loss share, which no longer changes.

**Attempts.** In the simulator, 3 of 240 recoveries are late. No variant that serves a slow uplink reached 0, and the counts are too small to rank them, so none was kept.

| Variant | Late, of 240 | `SlowUplink` tests |
| --- | --- | --- |
| No backoff of the attach request | 1 | Pass |
| No such backoff after a silent attempt | 2 | Pass |
| The full probe rate after a silent attempt | 2 | Pass |
| The last two together | 3 | Pass |
| No limit on probes | 0 | Three fail |
| No limit on either | 3 | Three fail |

**Open.** `KnownIssue.recoveries_under_a_sudden_loss_of_45_percent_take_under_2_s`.
