# Presentation timing

## Problem

A tick is displayed a fixed delay after it is sealed. A longer delay raises tap latency, a shorter one needs prediction,
and on a 60 Hz display every increase repeats a refresh. The design study proposed a delay of about 50 ms and a render
at the client's deadline, with margins of 11 ms down and 10 ms up. Its Monte Carlo model had p99.9 freeze 0 at 2 ms of
jitter. I repeated that on the real state machines with a 44 ms delay and a 26 ms total margin: p99.9 freeze 0 in 1,096
handovers, with pose age p99 36 ms. All figures here are simulated.

## Decisions

**A frame is rendered as soon as its pose and its state have both arrived,** instead of at the deadline. Its content is
fixed by then, so waiting gains nothing, and the uplink margin that the pose did not need protects the downlink. It also
leaves the time for a resend. The deadline remains for a lost pose or a late state. This change was not measured alone.

**Inputs are sent at once,** not with the next tick's update. That took tap latency p99 from 100 to 89 ms.

**A tick is repeated only when frames need it.** Correcting every drift beyond a tolerance repeated ticks although the
delay had room to spare. Waiting until frames are about to need prediction removed 11 repeats in 335,000 frames. A repeat
restores only the least sufficient delay: restoring the default repeated two ticks at once, 19 times instead of 36 in
600 s at 60.06 Hz.

**The delay is raised before a handover to a slower site.** The gate compares equal state ticks, so it cannot open while
one stream predicts. The first implementation raised the delay only after that handover had been cancelled, 3 s later.
The probe's reply already has the feed delay and the round trip. All 25 pairs of five paths, from 1 to 40 ms one way
with 1 to 30 ms of backhaul, now complete at the first attempt without a freeze. The repeat still happens, just before
the request: it is moved, not removed. The alternative, to keep the delay and predict every frame at the slow site,
breaks the guard on predicted frames.

**No correction falls into a handover,** or into the three ticks after it. Without those three, the repeat that followed
a cancellation extended the handover's last frame.

## Faults that the tests found

| Symptom | Cause | Change |
| --- | --- | --- |
| A 33 ms gap when a path shortened from 40 to 3 ms, and when the extra lead began | The edge's deadlines advanced, and it skipped ticks that could still make their refresh. | It skips none right after such an advance. |
| Frozen handovers up to 2 s after a path had lengthened | The least round trip had a window of 1 to 2 s. | A second window of 120 ms detects the change. |

## Faults found by reading

| Fault | Change |
| --- | --- |
| On a 30 or 50 Hz display no six consecutive ticks are displayed, so the gate could never open. | Pairs from consecutive refreshes count as consecutive. |
| An edge predicted at once if the state trailed by 3 ticks, even with a distant deadline. Beside a far twin, poses arrive that early. | The ticks until the deadline are allowed for. |
| A required delay less than 8 ms above the current one was ignored, so frames could stay predicted. | The required delay is a lower bound, with 5 ms for the feed's jitter. |
| Right after a path shortens, half a round trip overstates the downlink, and the clock keeps that error for seconds. | Readings carry no path delay for 200 ms. |

## Leaving a lagging source

A recovery raised the presentation delay for its destination before the request. A lagging source still delivers frames,
so when it caught up, as after a leader failover with 60 to 120 ms of backhaul, the gap had been needless: 30 gaps of 50 to
67 ms and a p99 freeze of 33 ms on real processes. The delay now rises only after such a switch. In four simulated seeds,
missed refreshes fell from 0.067–0.082% to 0.056–0.064%, and the worst p99.9 freeze from 33 ms to 0. In 15 slow-feed cases
the switch came at most 20 ms later, with 2 more missed refreshes.
