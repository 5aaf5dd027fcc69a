# Trials against delay steps, long bursts, recorded drives and position noise

**Found by** model testers of earlier releases. A developer (a model) made these trials in the simulator, on seeds that the tests do not use. None was kept.

## Delay steps

| Frozen of 80 handovers, after a step from 3 ms one way to | 15 ms | 20 ms | 30 ms | Pose age p99 without a step |
| --- | --- | --- | --- | --- |
| Default | 80 | 80 | 80 | 36 ms |
| A lead of 47 ms near every handover | 1 | 27 | 80 | **52 ms** |

The guard is 50 ms. `KnownIssue.handovers_bridge_a_delay_step` stays.

## Long bursts

| Frozen handovers | 10% in bursts of 20 ms, destination only | The same with 30 ms | 2% in bursts of 20 ms, everywhere |
| --- | --- | --- | --- |
| Default | 8 of 218 | 28 of 212 | 1 of 480 |
| Inputs take no slack during a handover | 5 of 215 | 28 of 216 | 3 |
| The edge stops waiting for a pose 80 ms early, not 40 | 9 of 218 | 24 of 211 | 0 |
| Resend requests continue in a long silence | 9 of 220 | 29 of 212 | 3 |
| All three | 6 of 219 | 25 of 213 | 2 |

These differences are within chance. The third change lowered all missed refreshes by a fifth, but removes the protection of a link that queues.
`KnownIssue.handovers_onto_a_path_with_long_loss_bursts_do_not_freeze` stays.

## Recorded drives

`benchmarks/recorded_drives.py --seed 101`:

| Missed refreshes, divided by the bound | 5G, arterial | 5G, urban | LTE |
| --- | --- | --- | --- |
| Default | 1.16 | 1.36 | 1.51 |
| The whole budget at all times after two gaps | 1.01 | 1.36 | 1.50 |
| Resend requests continue in a long silence | 1.16 | 1.34 | 1.53 |

The whole budget helps one trace, leaves the longest freezes at 117, 133 and 1,017 ms, and would give every radio with short gaps the longest
latency. `KnownIssue.handovers_bridge_recurring_delay_spikes` stays.

## Position noise of 25 m

`selection_comparison --seed 3101 --players 300`. A player who circles a boundary may hand over once in 30 s.

| | Overdue trams / shuttles, sites 30 m apart, guard 5% | Players with two handovers in 30 s, circling at 3 / 5 m/s |
| --- | --- | --- |
| Default | 15.4% / 14.1% | 0 / 2 |
| A margin of 15 m instead of 40 while moving | 11.2% / 10.4% | 0 / 3 |
| No dwell above a significant speed of 4 m/s | 7.7% / 7.8% | 1 / 11 |
| The same above 1 m/s | 4.2% / 4.8% | 12 / 54 |
| The same above 0 | 3.5% / 3.7% | 20 / 75 |
| No dwell | 0.1% / 0.1% | 251 / 217 |

The dwell causes the overdue handovers, and each variant that meets their guard breaks the limit on repeated ones.
`KnownIssue.handovers_of_vehicles_are_not_overdue_with_25_m_of_position_noise` stays.
