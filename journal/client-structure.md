# The client's structure

## Problem

The client's policy had grown by one rule per failed test. Three classes changed the set of streams, retry policy was in
four, and the documented phases existed only as a derived status. No test named the search, the source monitor or the
controller.

## Choice

`AttemptStateMachine` owns the streams and a variant of states. Three mechanisms replace the rules.

| Mechanism | Replaces | Constants before | After |
| --- | --- | --- | --- |
| `ProbeScheduler` and `SiteSearch` | Doubling intervals, extra, lossy and nearer probes, rounds and their restarts | 13 | 6: status lifetime, retransmission interval, bucket size, first and largest scope, reply timeout |
| `SitePenalty` and `AttemptLimiter` | Backoff counts, exclusions and rotation in the search | 5 | 5: least, lossy and largest penalty, window, attempt count |
| `FailureDetector` | Two silence limits, two leads, two catch-up timeouts | 8 | 4: timeout, state age, lead, reconnect spread |
| `AttemptStateMachine` | Timeouts by urgency and suspicion, five retry delays | 22 | 7: selection interval, step and matching timeout, loss excess and its timeout, both ends of the freeze window |
| Named | | 48 | 22 |
| Unnamed factors | | 9 | 3: the doubling of penalty and of demand, the jitter's half |

Some values now serve twice. The lagging penalty is the limiter's window, the penalty's half-life is its maximum, a
recovery waits for a probe for the detector's timeout, and the site history is as long as the list of nearby sites.

Probing continues during an attempt. That alone removed the restart of rounds, the limit on a suspicion's length and the
special case for a twin that lags with its source.

| Simulated | Before | After |
| --- | --- | --- |
| `faults` preset, 400 players on 6 sites: recovery p99, maximum | 167, 167 ms | 167, 183 ms |
| 30 leader pauses of 0.5 s, 120 players: ungated switches | 1,434 | 0 |

The limit of three attempts in 30 s stays beside the penalty, since no per-site rule bounds the sum over sites. A join
refusal now repeats every 0.4 s instead of 0.6 s, and a refused probe delays a handover by 2 s instead of 1 s.

## Leader pauses

Wrong guess: the detector took a high feed delay for a failure. The new detector alone left 1,433 switches. A trace
showed a source that really was 26 ticks behind its neighbours. The edge's backoff between feed nodes doubled at each
failover within a second of the last, so it stayed on the paused node. The backoff now ends when a healthy node stops
sending altogether, which gave 0.

The detector changed in three ways for slow backhauls. A stream that is ahead of the requests, because the presentation
delay has risen, is not silent. A feed delay above 120 ms starts an ordinary handover instead of a recovery. A lead
counts from 10 ticks instead of 4, and its timeout includes the source's feed delay. The switches that real processes made
at 75 to 120 ms of backhaul did not reproduce in the simulator with the old detector, so only the handover's gain is shown.

## Tests that held by chance

Other random draws made six radio tests fail, each by one refresh or one attempt. Their gains were measured only on
those tests.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A gap of 267 ms after congestion | The lead fell by 360 ms, updates paused, and the edge kept its old deadlines. | A pause in the updates starts a new timeline id. |
| A missed refresh on a narrow link | A needless resend delayed the next frame, which caused the next resend. | No resend while the downlink still delivers |
| A missed refresh just before a request | Loss protection began with the request, and the freeze window 0.5 s earlier. | It begins when the predicted position leaves the cell. Asking the selector about the next second came too late after a join. |
| `link_congested` after a path shortened | Late updates of the old path looked queued. | Not counted while the path changes |
| A repeated refresh before a request | One probe overstated the round trip by 4 ms. | It is measured again while it falls. |
| A skipped tick after a rate change | The phase locked to a refresh that had passed. | It locks only to a later one. |

The first loss on a link that seemed clean can still miss a refresh, since protection is reactive.

## Resumption and rollback

A client that has not heard of its session may replace an incarnation, its own successor included, which restarts the
input sequence. It therefore sends no input before its first frame.

The first rollback check compared frames only with acknowledgements. Random seeds found a frame that showed an input whose
acknowledgement a restore then lost, so the input was applied again. The client now also compares each state and
acknowledgement with its last two frame states.

## The attempts' states and deadlines

`AttemptStateMachine` owns the client's streams and runs one attempt at a time. Each state has one deadline, and a
failure returns to `Idle` with the source still serving.

| State | Waits for | Deadline |
| --- | --- | --- |
| `Idle` | A closer site, or a source that drains, lags or is slow | 100 ms |
| `Probing` | The status of up to 4 servers | 450 ms |
| `Requesting` | Admission under a new stream epoch. The site reserves a session and submits `attach`. | 450 ms, or 130 ms without a healthy source, plus a round trip |
| `Matching` | 6 consecutive frames of the twin that pass [the similarity gate](../docs/gate.md), on a path about as good as the source's | 3 s |
| `Replacing` | The twin's first frame, because no source works | 450 ms plus a round trip |
| `Resuming` | The repetition of a join that [replaces another incarnation](../docs/protocol.md#handshake) | The site's retry delay |

**Penalties.** Each failure or evacuation doubles the time that a player avoids a server, from 2 s (6 s if lossy or
slow, 30 s if lagging) to 64 s. After a failure, a player starts at most three handovers in 30 s.

## The second reduction

Site selection, the attempts and the outage events had grown to 84 tuned constants. They now have 57.
`HandoverPlanner`, `AttemptReporter` and `assess_source_health()` left the state machine.

| Change | Constants |
| --- | --- |
| A probe's unexplained delay no longer ranks sites. It was recorded only for a chosen destination, and counted for at most 40 m. | −3 |
| The filter starts from its stationary model probability and from the highest plausible speed | −3 |
| An outlier lies beyond 5 deviations of at least 4 m of noise, instead of 4 deviations plus 25 m | −1 |
| One gap time bounds the outlier limit and the extrapolation | −3 |
| One test of significance, and one largest error of a receiver | −2 |
| A jump and a first far fix wait for three independent samples, and an implausible jump outlasts the whole track | −3 |
| Any significant speed counts as riding | −1 |
| One window of 30 s for the dwell, the limit on attempts and a lagging feed's penalty | −2 |
| One penalty for a lossy path, an evacuation and a renderer's failure (was 8 s) | −1 |
| One reset of the replacement backoff: a source that stays healthy for 1 s | −1 |
| One timeout of 130 ms for a silent source and a silent destination (was 150 ms) | −1 |
| A witness's lead follows from the slow feed delay and the silence timeout | −1 |
| An outage's reason changes at most once per lifetime of its evidence, whose extension the frame timeout bounds | −2 |
| Shared values only: the selection interval spaces distant probes and starts the backoff, and a search starts with a handover's sample size | −3 |

The filter's changes were measured together, with `selection_comparison` and the policy `predictive`:

| Seed, players | Handovers at 5 m; 25 m of noise | Mean overdue share at 5 m; 25 m |
| --- | --- | --- |
| 2027, 200: before | 18,614; 15,813 | 0.10%; 3.16% |
| After | 18,620; 15,853 | 0.10%; 3.04% |
| 77, 600: before | 56,019; 47,508 | 0.13%; 3.38% |
| After | 56,008; 47,646 | 0.13%; 3.32% |

Two removals were taken back. Without the early cancellation of a lossy twin, a drain past two lossy sites took over 6 s.
One bound of 1 s for a queue and for a reconnect left no time for a second recovery within 2 s.
