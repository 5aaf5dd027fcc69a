# Recoveries under sudden heavy loss exceed 2 s more often

**Found by** an independent tester (a model), before the release.

**Symptom.** Three of four edges were killed, and the radios lost 45% each way from then on. 9 of 216 recoveries exceeded 2 s, the longest
with 3.9 s. In 0.5.0, 1 of 216 did.

**Cause.** [The limit on retransmissions](retransmissions-on-a-slow-uplink.md) depends on the dead source's loss share, which no longer changes. An attempt then
had about four transmissions of its attach request. And in the 1.5 s of full probe rate, the three dead sites took most of the tokens, since they ranked higher.

**Attempts.** A first series of 240 simulated recoveries per variant was too small to rank them. These have 4,800 each.

| Variant | Over 2 s | Median, s | Slow uplinks |
| --- | --- | --- | --- |
| 0.5.1 | 73 | 0.87 | |
| No limit on probes or attach requests | 3 | 0.48 | Three tests fail. |
| A: no doubling of the attach request's interval | 35 | 0.81 | Unchanged |
| B: equal shares for the first four sites | 37 | 0.73 | The test at 64 kbit/s fails. |
| A and B | 13 | 0.68 | Faster on average, but that test fails. |
| A, B, and the full rate after a reply without a queue | 13 | 0.68 | As A and B |
| A, B, and the full rate for 2.5 s | 13 | 0.68 | As A and B |
| A, B, and at most 60 ms between a site's probes at the full rate | 2 | 0.68 | 3 of 36 short outages at 128 kbit/s exceed 2 s, instead of none. |
| A, and B only at the full rate (kept) | 14 | 0.77 | Unchanged |

**Cost.** An attach request whose reply is late is repeated more often. Of 144 simulated recoveries among 8 sites at 96 to 200 kbit/s, none exceeded 2 s before or after.
Among 70 sites, 7 of 72 did, against 6.

**Test.** `SuddenLoss.over_99_percent_of_the_recoveries_take_under_2_s` was seen to fail without the fix.

**Open.** 0.3% are still late, mostly because no probe of the surviving site gets through. More probes fill a slow uplink, and a client without replies cannot tell the two apart.
`KnownIssue.recoveries_under_a_sudden_loss_of_45_percent_take_under_2_s` shows it.
