# Spare capacity for optional work

## Problem

With 10,000 players on 63 virtual machines of six cores, second renderings added 30 to 48% to the frames. The edges' hosts were half idle on average, lost 12% to the
hypervisor, and spent more on their network tunnels than on the edges. A study of 75fdc12e, which we did not repeat, had 4 to 14% frozen handovers without second renderings and
19 to 22% with them. The feedback is positive: a late host makes clients add delay, and so ask that host for more.

Each worker budgeted 75% of a core, whoever shared its host. [The backoff](second-rendering.md#the-backoff) ignored waits of up to 10 ms and the uplink, and updated every 50 ms.

## Design

| Part | Rule | Why |
| --- | --- | --- |
| Host | Every 250 ms, an edge scales its frames by 50% over the utilization of its affinity's cores. | All edges of a host apply the same factor, so they need neither each other nor the cost of a frame. The other half lets the host become half as fast. |
| Stolen time | It counts twice. | It comes in bursts, and a host with 12% on average had seconds of 50%. Some kernels also count it as idle. |
| Queueing | A first rendering that waits for over a poll and a frame, and a delay of half of the paths in one tick, fill the earlier leaky bucket. Its level scales the capacity. | Only delay shows a tunnel or a switch. The gradual return probes it. |
| Leases | Capacity goes to whole sessions, and the status tells the others not to ask. | A request costs a packet, and alternating poses look worse than old ones. |
| Resend requests | Without recent loss and outside handovers, they wait for a later frame until two resends and a tick remain. A recently saturated uplink sends one per two ticks. | A missing frame with no successor is no evidence of loss. |

The leases replace both token buckets. The worker, the quota, the device and the link keep their limit of 75%, since admission already measures them.

## Results

Real processes on five cores, with a forced playout delay of 110 ms and the same clients. Only the edges differ, and the clients lack the change of the resend requests. Each cell is before / after, for one run
of 20 s whose disturbance lasts 10 s. The tunnel is a process that reflects the packets of a TUN device.

| Set-up, seed | Stolen by the hypervisor, % | Second renderings before the disturbance | Idle then, % | Missed, % | Frozen handovers |
| --- | --- | --- | --- | --- | --- |
| Two edges on one core, 56% theft, 1 | 0.6 / 0.7 | 0.40 / 0 | 15 / 30 | 8.4 / 7.3 | 379 of 813 / 299 of 786 |
| Two workers, 82% theft, 1 | 0.1 / 0.1 | 0.99 / 0.99 | 78 / 75 | 9.4 / 7.4 | 86 of 155 / 50 of 122 |
| Several edges and a tunnel on two cores, 30% theft, 1 | 0.5 / 0.5 | 0.39 / 0.24 | 25 / 51 | **0.04 / 0.12** | 3 of 197 / 18 of 198 |
| The same, 2 | 0.2 / 0.3 | 0.61 / 0.06 | 19 / 49 | **0.32 / 0.42** | 13 of 198 / 15 of 147 |
| A path of 30,000 packets per second, 1 | 0.1 / 0.1 | 0 / 0 | | **1.6 / 5.6** | 16 of 164 / 17 of 150 |
| The same, 2 | 5.9 / 6.7 | 0.07 / 0.01 | | 7.8 / 6.6 | 79 of 189 / 34 of 150 |
| No theft, one core, 1 | 5.7 / 6.1 | 0.98 / 0.48 | 50 / 48 | 0 / 0 | 0 / 0 |

Five earlier pairs with 14 to 34% of stolen time missed 26.8 / 21.9, 7.6 / 6.6, 10.7 / 9.7, 12.6 / 6.0 and 0 / 0%.

**These runs show the headroom, but no reliable gain in the freeze.** Both versions had stopped second renderings during a lasting theft, and the required work alone then saturated the host or the path. Behind the limited path, datagrams and bytes
rose although second renderings and resends had stopped. We did not isolate that; the suspects are the parity of handovers, and the empty shard that precedes each frame of a delayed stream to measure its link.

On the 63 machines, together with other changes, second renderings were 17 and 12% of the frames against 30% for 0.6.0 in the run between them, and at most 3% on each host with over 5% of stolen time in the second run. Bytes per
first rendering were 1,005 and 1,006 against 1,015. The view error was 1.2° at p99 against 0.7°. Those runs lacked the last two rows of the design.

Simulated, each change by itself:

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Requests wait for a later frame | 20 players without loss behind a path that stalls for 50 ms twice per second: resends in 5 s | 691 | 27 |
| And for 5 ms after it, against reordering | The same | 27 | 2 |
| A limited uplink paces them | Recoveries of over 2 s at 64 kbit/s with a queue of 100 packets, in 30 seeds | 10 | 0 |
| | The same with a queue of 10 | 3 | 2 |
| The playout delay adds the measured jitter to a forecast, about 3 ms | Seeds of six with missed refreshes, for stalls of 70 ms behind a device that is 72% busy | 4 | 0 |

On the later playout and request code, the first case has 48 resends in 3 s, or 1.3% of the frames. Some clients there count a loss burst although the link has no loss, which we did not trace, and
others then expect one too.

## What failed

- **No parity for the loss that a handover only assumes, if three resends fit,** together with waiting for evidence during handovers: 8% of the handovers onto a path with loss bursts froze, instead of under 1%. Both were undone, so handovers keep their parity, also in an overload.
- Reserving two network round trips, without the decoder's latency, made resends too late for slow decoders.

Not built: stopping at the first wait. By calculation, one late wake-up per second would then make 3% of the poses old. A backlog takes two ticks to stop everything, and short slices up to about 150 ms.

## Costs

A host that is over half busy gives its players the old poses of first renderings, even if it never stalls. An edge reads `/proc/stat` four times per second, which takes 36 µs on 32 cores.
