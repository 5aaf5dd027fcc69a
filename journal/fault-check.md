# Independent fault check

Models that had written none of the code listed the promises, wrote scenarios with their own scripts and played them
with `twinrender run --history`. Causes and the label "starved" are model-labelled. Each section says who reviewed its
fixes.

## Promises

"Both" are `twinrender check` and a second implementation in Python. The last column is the last check.

| Promise | Source | Checked by | Result |
| --- | --- | --- | --- |
| An acknowledged input is applied once, in order, at one tick | Requirements, README | Both, by digest | Held |
| Ticks rise strictly, from one stream at a time; prediction spans at most 30 ticks | Requirements, definitions | Both | Held |
| Handover freeze is at most 15 ms at p99; a failed match leaves the source serving; only a recovery bypasses the gate | Requirements, README | Both | Failed in six runs, see below |
| Frames resume within 2 s of an edge fault or a link's return, and 5 s of the logic tier's; a failover is no outage | Requirements, definitions | Both | Held where there was room |
| A first frame comes within 2 s, and inputs are acknowledged | Definitions | Both; a further check bounds each acknowledgement by 2 s | Held where there was room |
| No site exceeds its capacity | Requirements, architecture | Both | Held |
| A failed or draining site gets no arrivals, and a drain completes | Scenarios, operations | A further check | Held, but for 1 player among very lossy sites |
| Recovery takes 200 ms at p99, also beside 85% loaded neighbours | README, failures | Pooled gaps | Held; 217 ms beside such neighbours alone |
| A node with an old or empty disk catches up first | Storage | Both, by digest | Held |
| A failed relay costs its learners only time; an edge changes its feed node without a gap | Storage, feed | Both | Held |
| A snapshot written in parts holds the state at its first part | Storage | Both, by digest after restarts from such snapshots | Held |
| Under overload inputs wait, none is lost, and handovers continue; so above 120 inputs per second | Feed, overload | Both | Held |
| Sessions survive 40 s without a radio and 38 s without the logic tier | Failures | Both | Held |
| A rolling restart by SIGTERM uses ordinary handovers | Operations | Both | Held |
| A bad scenario exits with 2 and names file, line and cause; no process outlives a signal | Scenarios, running | 24 files, 6 signals | Held |
| An entry is synced before it is acknowledged; torn writes and partial partitions are survived | Storage, simulator | Only simulated, since SIGKILL keeps the page cache | 0 of 20,000 seeds failed |

Not checked here: membership changes, key rotation, the security page, the C API, and runs on several hosts.

## The last check

Commit 0c6bbf3, seed 81, 116 scenarios, each once, on at most 28 cores beside a linter on four others. They had 79 million
frames, 34,763 handovers and 5.8 million taps. The three verdicts agreed in every run. **No run lost or reordered an
acknowledged input, moved a tick backwards, or broke a digest or a capacity. 105 passed every check.** The city's 4,437
recoveries took 150 ms at p50, 200 ms at p99 and at most 233 ms.

| Runs | Failure | Cause |
| --- | --- | --- |
| `disk_sequence`, `drain_and_kill`, `drain_everything`, `city_logic` | p99 freeze 16.7 ms | Starved: lag p99 4 to 12 ms, and the host stole up to 2.6 cores in part of that time. They passed with seed 71. |
| `joins_during_faults` | p99 freeze 16.7 ms | A stall of 28 ms is suspected, not confirmed. It passed with seeds 51, 61 and 71. |
| `threshold_destinations` | p99 freeze 16.7 ms | [10% loss in bursts of 5](loss-recovery.md), not fixed |
| `melbourne_oversubscribed` | 75 waits above 2 s, and one player left with inputs unacknowledged | By construction: 352 players, room for 290. No room stayed unused. |
| Three with 75 to 120 ms of backhaul | Promises held, but 2 to 57 switches bypassed the gate without an edge fault | A slow feed counts as lagging |
| `drain_very_lossy_sites` | Promises held, but 1 of 100 players stayed | Three unanswered requests used up its attempts |

On the same program, `simulate --seed 200001 --seeds 10000` failed no seed with 3 or 5 voters, and the test suite passed
under the `asan` and `tsan` presets.

### The three rounds before it

A different model ran each round, added scenarios and reviewed the previous round's fixes or replaced tests.

| Commit, seed | Passed | Defects found, all fixed |
| --- | --- | --- |
| c32a386, 51 | 22 of 28 new ones | Joins refused below `max_sessions`; switches to a lossy path; a recovery from a lagging source raised the presentation delay although the source returned |
| d93c267, 61 | 25 of 28, and 5 of 10 new ones | A lost release held a session for 6 s; a claim on the headroom delayed joins; slow recoveries at 60% loss; a drain alternated between lossy sites |
| fdacb9b, 71 | 104 of 113 | Players who left inside a radio outage held sessions; lossy joins took distant sites; a drain gave up after three lossy sites |

[Admission](admission.md) and [loss recovery](loss-recovery.md) have the fixes. With seed 71, `admission_cpu` froze 4 of
151 handovers for one refresh when a core slowed down, and `site_link_events` 6 of 306 in a stall of the whole machine.

| Replaced test | Why it was wrong | Review |
| --- | --- | --- |
| `melbourne_busiest` | More players than room, so two promises contradict each other | `melbourne_exact_room` is as strict. The oversubscribed case stays, with a check that no room is unused. |
| `long_tap_bursts` | Its extra bound of 2 s per input contradicts the limit of 120 inputs per second after an outage | The queueing bound is loose by about 1.5 s inside the backlog |
| `one_player` | Two of its faults waited for overlaps that the limit on attempts prevents | Accepted, but the longer route is less strict. The original still exits with 1. |
| A drain past two lossy sites | It was not wrong | Restored, beside the case of three |

Those scenarios were never part of the test suite, and two replacements were looser than their originals. `tests/faults` now
has all three in virtual time. The busiest site fails with exactly enough room elsewhere. The first input after an outage
has 2 s, and each later one 200 ms beyond its turn at 120 inputs per second, which removes the 1.5 s of slack. One player
keeps the short route, with one run per fault, so that no fault waits for an overlap. All passed without a product
change. They were rebuilt from the descriptions above, and a [review](consensus-review.md) tightened the backlog's bound. The extension of fault
records (fix 6 below) is removed.

Left from the reviews: `twin_lossy` has no growing backoff (455 cancellations for 100 players); one lost probe lets a claim
lapse; discarded datagrams in an overloaded load generator count as loss and trigger the fast probes; and a player's own
orphaned reservation can block it for 1 s.

## The second check

Commit 43dee21, seed 31, each scenario once: 32 new ones and the 35 of the first check. Runs of 1,400 or 2,000 players ran
singly on 26 cores, and the others three at a time on 8 cores each. Output and logic data were on tmpfs, so no run waited
for a disk. The load generator's lag was at most 2.2 ms at p99. Commits b3acf5f (voter promotion) and 5d7e674
(format versions) came after this check.

**65 of 67 runs held every promise.** In all 67 the three verdicts and their figures agreed, the p99 freeze was 0 wherever
a handover completed (26,887 in all), and none broke the order of inputs or ticks, a digest, the gate or a capacity.

| Failed run | Violation | Cause |
| --- | --- | --- |
| Busiest site killed for 8 s, all sites at 85% | 60 waits above 2 s: 40 recoveries of up to 8.3 s, and 20 joins | 337 players, and room for 295 |
| 8 players on five sites with `max_sessions` 2 | 3 late or missing first frames, and 45 inputs never acknowledged | Joins leave each site's last session to recoveries |

Both are documented limits, and failed in the first check too.

The city runs with one failed site and enough room have **3,475 recoveries: p50 150 ms, p99 200 ms, maximum 217 ms**.
`simulate --seed 7200001 --seeds 5000` with 3 and with 5 voters failed no seed. Its longest gap after an edge fault was
1,717 ms (seed 7203798, 3 voters).

| New scenarios | Content | Recovery p99 / maximum, ms |
| --- | --- | --- |
| `relay_*` (4) | 3 or 4 learners. Each action on followers, pauses of 30 to 600 ms, a relay together with a second one or the leader, leader faults. | |
| `learner*` (4) | Each action on learners, all learners dead, all feed nodes of two edges dead, the whole tier failed | 167 / 167 |
| `snapshot_*` (3) | An interval of 30 entries, so that every node is always writing one. Each action, copies during an unfinished one, 500 short stays, four cold restarts. | |
| `flood_*` (3) | 400 players at 40 to 70 taps per second through failovers and outages; 20 players above the rate limit | 267 / 267 |
| `admission_*` (3) | Faults during arrival bursts, during drains, and with sites limited by CPU | 200 / 200 |
| `probes_*` (2) | A site dies inside radio outages of 0.2 to 3 s; nine of 16 sites fail together | 417 / 433 |
| `rolling_restart`, `slow_poll` | SIGTERM to edges and every logic node; faults at `poll_interval_ms = 8` | 167 / 183 |
| `random_*` (3) | Independent random faults of voters, learners and edges, with a flood and constant snapshots | 183 / 367 |
| `city_edges`, `city_sites` | Each action on sources, destinations and the busiest sites | 167 / 200 |
| `city_logic`, `city_relays`, `city_snapshots`, `city_tier` | Each action on leader and follower, without and with learners; restarts timed to the default snapshots; the whole tier | |
| `city_flood`, `city_flood_backlog` | 40 and 60 taps per player and second through failovers and outages | 167 / 167 |

Only `city_flood` was seen to defer inputs, with a share of up to 0.74. The only site's return after a kill took up to
1,533 ms, against 1,317 ms in the first check. The late players sent their requests 0.4 s after the others. Probably an
extra probe reached the new process before its feed did, and a stale site is probed again only after 400 ms.

### Repeat after the last fixes

The same 67 scenarios ran unchanged with seed 41 on commit 158530c, which has the promotion rule, the new format versions
and the [transfer away from a stalled disk](simulator.md). The author of those fixes started the run. Again 65 held every
promise, the checkers agreed, and every p99 freeze was 0. The same two failed: 329 players with room for 294, and
`max_sessions` 2. `city_edges` and `city_sites` had 2,759 recoveries, with a p99 of 167 ms and at most 217 ms. An
earlier start on 5d7e674 was stopped after two passing runs, because the code changed.

### The runs before it

51 runs on earlier commits served to debug the scenarios, while other work used the remaining cores. None broke the
order, a digest, the gate or `max_sessions`, and the checkers always agreed.

| Runs | Failures | Cause |
| --- | --- | --- |
| 22 small ones, seed 21, on 3 cores each | 12 with a p99 freeze of 17 to 200 ms | Too few cores. In those examined, most gaps came 0.1 s after a process started, or during a flood (lag up to 38 ms). All 22 held in the simulator. |
| 10 of those 12 and two new ones, on 7 cores, after the fix below | `learners_feed_loss`: p99 freeze 17 ms, and 200 ms over all attempts | 45 missed refreshes at one site when three learners started together. One player of an edge without a feed had a gap of 217 ms. |
| `city_flood_backlog`, 1,200 players on 7 cores | p99 freeze 50 ms | Starved (114 ms) |
| Two floods, with a build whose entry size limit may fall to 256 bytes | 87 acknowledgements took 2 to 2.25 s | The build forces deferral (share 0.97). Both checkers passed both runs. |
| Five city runs, 900 players on 7 cores | `city_snapshots`: p99 freeze 250 ms. `city_tier`: 133 ms, first frames after up to 14 s, 36 inputs unacknowledged. | Starved (13 and 277 ms) from times without a fault, probably by other processes; that was not measured. |
| Those two again, on a later commit | None | They used 3.8 and 2.5 cores. |
| Seven small ones, seed 23 | `admission_cpu`: p99 freeze 17 ms | Open, below |

`rolling_restart` also failed the further check, which allowed a site 0.2 s after SIGTERM for its last arrival. SIGTERM
starts a drain, and the handover in question was admitted before it, so the check now allows a drain's 1.5 s.

### Fix

A logic node's start scanned the zeros of each 16 MiB segment byte by byte, and allocated 16 MiB to write a spare. With
`memchr` and one repeated chunk, its first 0.5 s take 5,090 page faults instead of 9,060, and a median of 149 ms of CPU
instead of 169 ms (five noisy runs each). The passes on 7 cores are more likely due to the cores than to this.

### Open

In `admission_cpu` with seed 23, a drain filled a site to 106 instances, 85% busy. The cost of a frame then rose by at
least 18%, above its recent peak, and the site was 100% busy for 1 s and 97% busy 4 s later. 0.5% of all refreshes were
missed. The same seed held in the simulator, where the cost is constant, and seeds 21 and 31 held on real processes. More
headroom would prevent it and cost fill, so admission is unchanged.

## The first check

35 scenarios with only the basic scenario keys, on 12 cores of a shared virtual machine. In every run with a history,
the checkers' verdicts and figures agreed with each other and with `run`. No run, starved or not, broke the order of
inputs or ticks, a digest, the gate or a site's capacity.

### Scenarios

Round 1 is seed 1 before the fixes. Round 2 is seed 2 after fixes 1 to 6. Recovery times are p99 / maximum in round 2.

| Scenario | Round 1 | Round 2 | Recovery, ms |
| --- | --- | --- | --- |
| One site: kill, pause, isolate for 1 s | Held | Held | 1,317 / 1,317 |
| Two sites: each fault; eight faults back to back | Held | Held | 167 / 200; 183 / 383 |
| Sites 3 km apart | Held | Held | 200 / 200 |
| `max_sessions` of 2; of 10 | Held | Held | 150 / 150; 233 / 233 |
| 8 players on five sites with `max_sessions` 2 | Joins refused | Joins refused | Open, below |
| Only the 25th site has room | Fix 2 | Held | 333 / 333 |
| 1,000 stays of 0.01 to 4 s | One handover of 93 froze | Held | 167 / 167 |
| Teleports | Held | Held | 183 / 183 |
| 5 voters: two faults at once, old and empty disks | Held | Held | |
| 5 voters: one dead, three leader restarts | Fix 1 | Froze in a 20 ms stall of all edges | |
| 5 voters: overlapping restarts | Fix 1 | Held | |
| 3 voters: one dead, one restarted (an outage) | Held | Held | |
| 3 voters: leader faults 10 ms apart | Fix 6 | Held | |
| Faults at time 0: edges and leader; the whole tier | p99 freeze 17 ms; held | Held | |
| Faults without `duration_s` | Held | Held | 183 / 200 |
| Leader and two edges within 120 ms | Held | Held | 400 / 417 |
| Pauses of 20 to 300 ms | Fix 3 | Held | 167 / 167 |
| Link outages of players and sites; two 0.5 s apart (round 2 only) | Held | Held | |
| Link outage of 40 s | Fix 4 | Held | |
| Logic tier down for 38 s; paused, isolated and killed twice | Held | Held | |
| 5% loss with faults | Held | Held | 217 / 217 |
| Drains | Held | Held | |
| Backhauls up to 60 ms, site ids with quotes | p99 freeze 50 ms | Held, after the change in [presentation timing](presentation-timing.md) | 267 / 267 |
| 160 players fit only into the last 15% of 12 sites | Held | Held | 200 / 200 |

Between the rounds, 13 small scenarios ran five at a time. Four failed with a p99 freeze of 17 to 50 ms, during stalls
that hit several sites at once (lag maximum 38 to 100 ms).

Every run with 2,000 players in Melbourne follows. They need about 8.5 cores. In brackets is the load generator's lag at
p99, in ms; above about 5 the run is starved. Unrelated compilers were seen on the cores during round 2's repeat.

| Faults | Seed 1 | Seed 2 | Seed 2 after fix 7 |
| --- | --- | --- | --- |
| Kill, pause, isolate of a source and a destination | Held (5.7) | Failed from before the first fault, with gaps of up to 4.4 s (247); held (3.0) | |
| Five kinds of fault of the leader and of a follower | Held (3.2); held (2.9) | p99 freeze 150 ms (20), 50 ms (7.8), 17 ms (3.9) | Held, 3 missed refreshes (1.7) |
| Whole tier killed for 0.2, 1 and 8 s | Held (4.6) | p99 freeze 133 ms (57), 183 ms (117), 117 ms (20) | Held (3.5) |
| Busiest site killed, its six neighbours at 85% | Held (2.2) | Held (3.9) | |
| Busiest site killed, all sites at 85% | Failed (3.6) | Failed (2.9): 311 players, room for 296 | |
| All edges paused for 0.4 s, later the tier for 0.6 s | p99 freeze 200 ms (18), after fix 3 167 ms (15) | p99 freeze 33 ms (4.8) | |

The unstarved runs of seed 2 with one failed site and enough room have 1,812 recoveries: p50 167 ms, p99 200 ms,
maximum 250 ms.

A repeat with seed 11 on commit a0be0a3 ran partly beside a linter. All three checkers agreed, and no run broke the order,
a digest, the gate or a capacity. Its 1,523 recoveries took 167 ms at p50, 200 ms at p99 and at most 233 ms. The freeze
limit failed in seven starved runs, and with three voters of which one was dead and one restarted (16.7 ms, 58
handovers). 14 joins were refused for over 2 s when all sites were full.

### Fixes

Fixes 1 to 5 and 7 have tests in `tests/simulator/recovery_regression_test.cpp` or `tests/consensus/recovery_test.cpp`.

| | Symptom | Cause | Fix and its gain |
| --- | --- | --- | --- |
| 1 | With one of five voters dead, two restarts halted the city for good | A restarted voter waited for all others | The [new-entry rule](rejoin-gate.md). Missed refreshes fell from 59% to 0.03%. |
| 2 | 45 of 60 players never recovered beside a site with room | A search ended at 16 sites | It asks 64 when those are full: at most 367 ms. |
| 3 | Freezes of up to 217 ms, seconds after a short pause of an edge | A probe waited at the paused site. Half its round trip was credited to the tick clock, which ran ahead. | A slow reply is measured again, and the credit is bounded by the source's. Simulated missed refreshes after pauses of 0.2 to 0.7 s fell from 0.6–3.5% to 0. |
| 4 | No frames after a link outage of 40 s | Sessions expired after 30 s | 120 s. A vanished player's entity now stays that long. |
| 5 | Simulated gaps of 1,900 and 1,283 ms | After a cancelled handover, the recovery asked the same broken destination first | It moves to the end. Those seeds gave 1,183 and 317 ms, with other client changes too; 8,000 later seeds gave at most 1,200 ms. |
| 6 | A stall of 5.9 s that the checkers did not excuse | With three voters, the leader failed while a restarted voter was still catching up. The fault record had ended at the process's start. | No system may commit then, so the record now lasts until the voter has caught up, at most 0.5 s. This changes the record, not the service. |
| 7 | A 0.2 s logic outage overloaded the load generator for 9 s | Every player probed four sites three times within 150 ms | A site with stale state is probed again only after 400 ms. In one run each, the worst lag in that period fell from 321 to 24 ms. |

Wrong guess: fix 3 at first sent joins on an 80 ms path to a farther site, because the second measurement outlasted the
round. An existing test caught it.

### Second review

| Fix | Verdict |
| --- | --- |
| 1 | The new-entry rule is sound. Only a majority that stored a new entry opens it, and that majority intersects the quorum of any candidate or later leader from before the restart. The **older rule beside it lost committed entries** with five voters and never more than two empty disks: see the [rejoin gate](rejoin-gate.md). Fixed; the test diverged before the fix. With three voters, the same order lets a voter report too early that it has caught up, and loses nothing. |
| 2, 5, 7 | Sound by reading. No pointer to a candidate outlives the growth of the list, and a directory update cannot empty it. |
| 3 | Sound by reading. A path that is really slow costs one more round trip, once. |
| 4 | Sound, but a limit: after 120 s without a link the session ends. An expired session cannot reopen, whatever the tombstone's lifetime. |
| 6 | Right in principle, since a voter that may not vote is no part of a quorum, but **weaker than the definition of an outage**. Every record grew, so two overlapping restarts got up to 5.5 s to resume instead of 5 s. And a second fault of the same voter during the extension counted as a second voter, which excused any stall for 5 s. Now a record is extended only over the onset of another voter's fault, and never into the same voter's next one. |
| Extra probes ([simulator](simulator.md)) | Sound by reading. They add at most 40 datagrams per second and player, and only while no site replies, so they do not undo fix 7. |

The replacement for fix 6 is the reviewing model's, and a third model found it at least as strict as before, by reading.
It still excuses a failure of the leader within 0.5 s of a restart if the restarted voter was needlessly slow, or could
already vote but had not yet applied its log. Only the rule has unit tests, and not its use in the fault injector. That
third review also found that [a promotion could lose entries](rejoin-gate.md), which is fixed.

### Open

- Both checkers count fault records, not voters. Two overlapping faults that name the same `logic:N` count as two.
  The roles `logic:leader` and `logic:follower` never pick a voter with an active fault.
- An overloaded load generator discards datagrams. Clients take that for radio loss and ask for resends and parity for
  20 s: 22% of the frames were resent in the worst run.
- The run with a lag of 3.9 ms froze 16 of 1,126 handovers for one refresh. Its misses came in bursts at a few sites,
  one at a follower's kill and one without a fault. The cause was not found, and fix 7 does not explain the later pass.
  The same build froze none of 1,128 in a simulated replay, which points to scheduling.

### The simulator's evaluation

Its two corrections, for chained outages and for taps during a suspension, apply only to simulated runs. The first
excuses an input only if no 2 s without an outage follow it, and the second removes exactly the suspended interval. Both
were read and found right. Real runs keep the stricter rule, and held it with two outages 0.5 s apart.

## The check after the inter-frame codec

A model that had written none of the code wrote 52 scenarios, a third history checker, a game
whose frames show the taps that its rules applied, and a client that uses only the installed C API. Six mutations of a
passing history each failed all three checkers. Causes are model-labelled.

A scenario has 6 sites, 38 s with 5 s of warm-up, 1 to 20 taps per player and second, and one kind of fault: kills, pauses
and isolation of sources, destinations, leaders or followers; old and empty disks; tier restarts; drains; failovers during
drains, blackouts, radio outages or edge faults; or a random mixture. The codec is `inter`, but for one run with `tile`
and two with `h264` and 60 players.

### Final round

Commit f9b780f, generator seed 9203, 300 players, each scenario once on its own 8-core AMD EPYC virtual machine: 30 million
frames, 4.4 million inputs and 21,465 handovers. The three verdicts agreed in every run.

| Promise | Result |
| --- | --- |
| Inputs apply once, in order, at one tick; ticks rise; one stream; the gate; capacity | Held in all 52 |
| First frames, recoveries and acknowledgements within 2 s | Held. The longest took 1.5 s. |
| Frames within 2 s of a link's return, and 5 s of the tier's | Held: 0.43 and 1.5 s |
| A draining site gets no arrivals, and becomes empty | Held |
| Handover freeze, reference link | Held in all 14. One of 6,155 handovers froze. Gaps at edge faults: p50 167 ms, maximum 383 ms with a leader fault. |
| Handover freeze, real radio conditions | **Failed in 36 of 38**, also without any node fault |
| Guards without faults, reference link | Held, but for **1,983 bytes per frame** against 1,600. These players tap more than those of `rush-hour`. |

In 14 of the failed runs the load generator's one thread was saturated (31 to 38 CPU seconds in 38 s, lag p99 18 to
63 ms), and the p99 freeze was 83 to 783 ms. To test that cause, each ran once more on the same machine with
`--loadgen-threads 3`. The lag fell to at most 1.5 ms, the p99 freeze to at most 117 ms, and **13 still failed**. So 300
players per thread is too many, and is not the only cause. Without node faults:

| Link | Frozen handovers | p99 freeze | When |
| --- | --- | --- | --- |
| Blackouts of 30 to 60 ms at cell boundaries (3 threads) | 63 of 379 | 50 ms | All in the first 12 s |
| Stalls of 40 ms every 2 s | 5 of 411 | 17 ms | All in the first 7 s |
| Blackouts of 40 ms every 3 s | 4 of 436 | 0 | |
| 1% loss in bursts of 20 ms (3 threads) | 13 of 383 | 50 ms | Throughout |
| A recorded urban 5G link | 34 of 405 | 117 ms | Throughout |

The first two are the time that clients and sites take to learn the gaps, which outlasts a warm-up of 5 s.

On a `cluster up` cluster with 300 simulated players, every one of these held:

| Procedure | Check |
| --- | --- |
| 8 applications crash and restart: alone, six times in a row, or with their edge, the leader or the whole tier | In 128 processes with 12,571 acknowledged taps, the pixels showed each tap once, in order, at its acknowledged tick. First frames took at most 484 ms. |
| A second process starts while the first runs or is paused | The first gets `session_replaced`. |
| `restore`: plain, with a leader kill, into a new cluster after the loss of all disks, and from a cold copy | Each application gets `session_rolled_back`, and resumes with the copy's tap count. |
| Rolling restart | The applications continue. |
| Upgrade from 0.1.0's data | Equal counts of sessions and applied inputs; then joins, a failover, an empty disk and a backup. 0.1.0 still opens the copy. |
| 0.1.0's examples, unchanged | They build against the installation and complete a handover. |

Three of those applications' 26 handovers reported a freeze. They were not matched against the outages of that run.

### Simulator

`simulate --seed 200001 --seeds 20000` on the same commit failed 1 seed with 3 voters and 2 with 5.

| Voters, seed | Failure | Cause |
| --- | --- | --- |
| 3, 204605 | A voter never catches up | By the trace, the simulator's: a diverged node halts 48 ms after the faults end, so nothing restarts it. |
| 5, 208218 | A session ends although it lost nothing | Probably the oracle's: the cold copy revives an uncommitted entry 116 ticks beyond its last commit, and the oracle allows 30. |
| 5, 210628 | No frame for 5.9 s across a tier restart, 0.5 s beyond the limit | Confirmed: a crashed process's clock reading, delayed by 0.57 s, reaches a restarted node. The new leader continues that clock, 0.55 s behind the edges. TCP does not deliver a message across a restart of its receiver, so a real cluster would need a stall on a new connection while every other node dies. |

### Earlier rounds

| Commit, seed | Runs | Result |
| --- | --- | --- |
| 4e92a11, 9101 | 28 with 40 players, about half with `tile`, at a load average of 50 to 105 on 32 cores | No violation of safety, and equal verdicts. 26 failed the freeze, and one with `h264` also the 2 s limit, at a lag p99 of 4 to 148 ms. The procedures held. |
| 5da12d8, 9102 | 50 with 120 players, simulated | No violation of safety. The 14 on the reference link passed, and the other 36 failed the freeze. |

### Second reading

Commits 7e96c1b, 3007b66, 79c6044 and b579c51 were read for safety, and a84ceea for hidden overload. None has a fault of that
kind. Of the tests that changed since 6f7e7c6:

| Test | Verdict |
| --- | --- |
| `PathDelay.handover_after_a_change` | Looser, since its step came 0.5 s earlier. The former timing is back as a second test. |
| `BurstLoss` | Pose age (52 ms) is no longer a guard under burst loss, so the change is justified. On 4e92a11 its run missed 0.070% of the refreshes, above the guard of 0.05%, which it never asserted. |
| `RateControl.queue_of_any_depth_drains_and_the_frame_rate_returns` | New. Its limit of 250 ms for the shallowest queue follows the measured result; see [rate control](rate-control.md). |
| Tap backlog, `SharedBandwidth`, the other `PathDelay` tests, `Clocks.drift` | Stricter |
| Token expiry, and the rest | As strict |

Not checked: membership changes, key rotation, rules rollouts, power loss on real disks, and runs across hosts.

### The three failed seeds

a7bc41c addresses all three causes, after which the same 20,000 seeds, and 16 more, pass on 3 and on
5 voters. The simulated operator restarts a halted node by the end of the faults. The session checker allows for the ticks
that had passed without a commit when a cold copy was taken. A new leader continues a clock that it knows only second hand
if a peer that heard the old leader has sent for 50 ms.

The check was repeated on a7bc41c with generator seed 9304. The three checkers agreed in all 52 runs, and none violated
safety or a recovery limit. All 14 on the reference link passed, with 0 of 6,209 handovers frozen. 35 of the 38 with radio
impairments failed the freeze, at 17 to 133 ms. The load generator's lag p99 was at most 3.6 ms.

A second reader found that commit safe, with two remainders. Two delayed messages of a crashed leader, or of two crashed
peers, can still pass the clock's check, which costs time only. The session checker's allowance is wider than necessary
for a copy taken during an outage, and has no unit test; the copied logs' highest tick would be the exact bound.

## The figures that the manual gave for version 0.1.0

The figures are gaps between new frames at the client, from `twinrender run --history` on an AMD EPYC virtual
machine, with the reference link and the logic data in memory (tmpfs). "City" is 2,000 players in Melbourne's rush hour
on 15 sites, 3 voters and 26 cores. The other runs have 50 to 1,400 players and at least 7 cores.
Most are of release 0.1.0.

### Edges

| Fault | What the player sees | Measured |
| --- | --- | --- |
| The serving edge is killed, paused or cut off | One gap, then a cut to a sibling or neighbour | Simulated: p99 217 ms |
| Nine adjacent sites and the logic leader fail together | The same | Simulated: p99 283 ms |
| A whole district loses the logic tier | Predicted frames, then a cut to a site outside the district | Simulated: within 1 s with 5 sites, and 2 s with 25 |
| A handover's destination fails | Nothing. The handover is cancelled. | City: p99 handover freeze 0 |
| The edge pauses for up to 200 ms | A gap as long as the pause | |
| The only site fails for 1 s | A gap until it returns | Up to 1,550 ms |
| A second edge starts with a live site's id | Nothing. It exits. | |
| `drain` | Ordinary handovers | 723 handovers, p99 freeze 0 |
| Random overlapping faults of edges and logic nodes | Each replacement site that also fails adds up to 0.5 s | Simulated, 10,000 seeds: at most 1,717 ms |

### Logic tier

| Fault | What the player sees | Measured |
| --- | --- | --- |
| The leader is killed, paused or cut off | No gap. Frames are predicted and taps wait until the election ends. | City, 5 leader and 5 follower faults in 35 s: no missed refresh, or 0.02% on a host that stole two cores |
| The leader's disk blocks | No gap. It transfers leadership after about 200 ms. | Longest freeze 0 |
| A voter's process restarts on an intact disk while another voter is dead | No gap beyond the restart itself | A leader killed 50 ms after a follower's restart: no missed refresh |
| A voter starts on another cluster's data | Nothing. That node exits. | |
| A replica diverges, or lacks the active rules | Its world for up to 0.3 s, until it [halts](../docs/feed.md#one-world), and an event. Without a majority against it, 1.8 s and an outage. | |
| The world is restored | `session_rolled_back`, if an input or the join is lost | |
| A follower fails, or returns with an old or empty disk | No gap. Its edges change feeds while it catches up. | The city's run above |
| A follower that relays the log, or a learner, fails | No gap. Frames are predicted until the learner has another route, or the edge another feed node. | City with 5 voters and 4 learners, 13 faults in 30 s: at most 0.002% missed |
| A node fails while it writes a snapshot | Nothing more than at another time | 200 players, 10 faults with every node always writing one: p99 handover freeze 0 |
| The leader fails during a flood of inputs | No gap. Inputs may be [deferred](../docs/feed.md#overload) while the backlog drains. | City, 40 taps per player and second: p99 handover freeze 0, no input lost |
| All feed nodes of an edge fail | Predicted frames, then a cut without the gate to a site that has a feed | 205 such cuts: one gap, of 217 ms |
| The quorum is lost, or the whole tier is killed | 0.5 s of predicted frames, then a frozen picture. Inputs queue at the client. | City, killed for 0.2, 1 and 8 s: gaps of up to 0.15, 0.90 and 7.92 s |

Sessions do not expire while the logic tier is down.

### Radio

| Fault | What the player sees | Measured |
| --- | --- | --- |
| The link drops everything | A gap until it returns | Frames resume within 300 ms after outages of 0.3 to 40 s, or 0.8 s if the link returns with 35% loss |
| The path to a handover's destination loses about 20% or more, and the source's does not | Nothing. The handover is cancelled with `twin_lossy`. | |
| The application crashes and restarts with its token | The session resumes. Unacknowledged inputs of the old process were applied at most once. | |
| Only the serving site is unreachable | A recovery to another site | 150 ms |
| 5% loss during edge and leader faults | Recoveries take slightly longer | p99 217 ms; p99 handover freeze 0 |

[Radio links](../docs/radio-links.md) covers loss and jitter without faults.

| Condition | Result |
| --- | --- |
| Radio gaps are not learned yet, or exceed the latency budget | Handovers freeze: with a 5 s warm-up, the p99 was 17 ms with stalls, 50 ms with blackouts or burst loss, and 117 ms on a recorded 5G link. See [radio links](../docs/radio-links.md#limits). |
| A radio loses more than half of its datagrams | A recovery may exceed 2 s. Simulated, 2,000 players each: at most 1.13 s at 50%, and 3 players above 2 s at 60%. |
| A machine runs out of CPU | Refreshes are missed. Clients take discarded datagrams for radio loss and ask for more parity and resends, which prolongs the overload. With the city using about 8.5 of 12 cores, a 0.4 s pause of all edges cleared in 1 to 4 s. A logic node's start takes about 0.15 s of CPU, so leave a core free for it. |

## The check with several servers per site

A model that had written none of the code wrote 12 scenarios; between the rounds it changed two rules
of the [stall prior](stall-prior.md). Causes are model-labelled. A scenario has 320 to 360 players, 13 servers at 6 sites, three
trams, and 36 s with 5 s of warm-up. Six have a crowd of 80 to 120 that taps 8 times a second. Each ran once per round on real
processes, with `--history`, on virtual machines with 8 cores.

`twinrender check` and the second implementation checked the first six [promises](#promises), and old and empty disks by digest.
They agreed in every verdict and figure. **No run lost or reordered an acknowledged input, moved a tick backwards, or broke the
gate or a capacity.** The cells are frozen handovers, and bold ones broke the freeze limit.

| Scenario | ac7861a | 6f14e2a, new seed | Longest gap at an edge fault, second round |
| --- | --- | --- | --- |
| No fault | 0 of 397 | 0 of 406 | |
| Kill, pause and isolation of sources and destinations | 0 of 400 | 0 of 436 | 233 ms |
| A whole site killed, two isolated | 0 of 516 | 0 of 599 | 233 ms |
| Kills and short pauses, 38 sessions per server at most | 0 of 441 | 0 of 451 | 217 ms |
| A site's drain with two kills, and a radio outage | 0 of 681 | 0 of 599 | 217 ms |
| CPU limits of 75, 50 and 25% | **37 of 315** | 0 of 307 | 383 ms |
| Five leader faults | 0 of 312 | 0 of 286 | |
| Old and empty disks | 0 of 439 | 0 of 421 | |
| The same and restarts beside a dead voter of five | **37 of 383** | 0 of 431 | |
| The tier killed twice and paused | **5 of 5** | 0 of 317 | |
| Blackouts of 40 ms | **44 of 271** | **47 of 315** | |
| The same with edge, leader and tier faults | **64 of 281** | **35 of 306** | 367 ms |

- **Blackouts still fail with 5 s of warm-up**, at a p99 of 33 ms. The listed worst freezes of the second round came between 5
  and 12 s, which fits the three episodes that a new city needs to learn its boundaries.
- The first round's tier restarts also broke the limits on joins and acknowledgements: six late joiners were refused to the end,
  and 42% of the refreshes were missed. The load generator lagged by 200 ms before the first fault. Whether the edges would have
  recovered on that host is unknown, and the second round's host was healthy.
- The first run beside a dead voter had a lag p99 of 8 ms, and its freezes were mostly late edges.
- Under the CPU limits, 77 and 78 players switched without the gate. Gaps on a limited server count as recoveries in a real
  run, but as freezes in a simulated one: a build between the rounds froze 69 of 375 simulated handovers.

A third round, on 83071a2 with another seed, **held every promise in 7 of 12**, and all but the freeze limit in the rest. The
checkers agreed again. The blackouts froze 18 of 270 and 45 of 282 handovers, at a p99 of 33 ms. The CPU limits (4 of 331), the
faults during overlaps (6 of 376) and the site's failure (7 of 513) had a p99 of 17 ms, mostly from late edges. Those three had the
round's highest lag, 5 to 8 ms at p99, so stalls of their hosts are suspected. The longest gap under a CPU limit was 550 ms.

An earlier round of 745c3b3 on four cores of a busy machine was starved, with a lag p99 of 9 to 107 ms. All 12 runs broke the
freeze limit, and one had five gaps of 2 to 3 s. Safety held, and the checkers agreed.

Of the tests that changed since 7415513, these are looser:

| Test | Change |
| --- | --- |
| `PathDelay.every_pair_of_paths` | No limit on predicted frames beyond the reference delay. It gained limits on missed refreshes and view error. |
| `ArrivalBurst`, `LoadedSite` | A site must fill to 85.5% in place of 90%, since `utilization_max` fell to 0.9. |
| `FailureDetectorTest` | A silent source fails later, by design. |

`PathDelay.change_just_before_a_request` now bounds the freeze by the step less the slack. With the whole slack of 26 ms, the step
from 3 to 15 ms exceeded that bound by one refresh, so it deducts the edge's poll interval.

Not checked: membership changes, power loss on real disks, and runs across hosts.

## The check of version 0.3.0

This is the latest check. A model that had read each commit, and changed only a type's name and one declaration, wrote 16 scenarios.
Causes are model-labelled. Each has 320 players, or 40 with H.264, on 13 servers at 6 sites, for 48 s with 20 s of warm-up. They
kill, pause, isolate, drain and limit servers and whole sites, and fail leaders, learners and the whole tier, also with old and empty
disks. Four have 40 ms blackouts or 2% loss in bursts of 20 ms. Each ran once per round with a new seed, on real processes that shared four cores.

`twinrender check` and the second implementation checked the first six [promises](#promises), and old and empty disks by digest.
They agreed in every verdict and figure. **All 38 runs held every promise but the freeze limit, which five broke.**

| Commit | Passed | Frozen handovers | Longest gap at an edge fault | Most stolen time | Failed, at a p99 of 17 or 33 ms |
| --- | --- | --- | --- | --- | --- |
| b97ce20 | 14 of 16 | 12 of 3,940 | 350 ms | 0.9% | Learners, 3 of 217; disks, 5 of 239 |
| fc4d170 | 14 of 16 | 21 of 3,923 | 333 ms | 0.9% | Learners, 17 of 197; H.264, 1 of 40 |
| 1b19a46, six with logic faults | 5 of 6 | 13 of 1,470 | 333 ms | 2.8% | Disks, 11 of 239 |

In all five, the listed worst freezes were late edges within 200 ms of a logic process's start, which takes about 80 ms of CPU time
before its replay. 8e66361 froze 8 of 216 in the first round's learner scenario. With the restarted nodes on other cores, that round's
two scenarios froze none, so we blame the shared cores. The later failures were not repeated that way.

A server limited to 30% of its CPU time lost 59 players without the gate. A restart of the tier made the load generator lag by up
to 188 ms. Data that ff23b87, 7415513 and 8e66361 had stored during play opened in b97ce20 with the same number of applied inputs.

Of the tests that changed since 8e66361, these are looser:

| Test | Change |
| --- | --- |
| `FailureDetectorTest`, a feed that stops again after a restart | It fails within 1.4 s in place of 1 s. |
| `ServerHealth`, a fifth of the ticks lost | It evacuates within 2 s only if the stalls are periodic, and otherwise after 5 s. |
| `Playout`, gaps beyond the budget | They must cost nothing only beyond twice the budget. The unit tests bound each input's latency, not the mean. |
| `StallPrior` | Its profile's p90 rose from 50 to 60 ms, so that the tail still counts. |
| The `peer` fuzz target | It accepts an `InputError`. |
| Three [simulator](simulator-oracles.md) [oracles](bugs/lab/restore-oracles.md) | An instant restart of all voters is an outage, a rollback restarts the limit on inputs, and buffered frames count from the displayed tick. Each was wrong before. |

Not checked: membership changes, power loss on real disks, and runs across hosts.
