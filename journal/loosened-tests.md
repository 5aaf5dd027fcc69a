# Verdicts on the tests that were deleted, loosened or seed dependent

**Found by** a model that read the history up to release fff7454. The verdicts are those of a model that had changed none of the tests.
It read the earlier and later assertions, except where a row says that it relied on [the fault checks](fault-check.md).

| Test | Verdict |
| --- | --- |
| `Playout.protects_handovers_soon_after_jitter_and_burst_loss_begin_together`, deleted | Right. It came back as an expected failure, and [is fixed](bugs/client/lossy-destination.md). |
| `PathDelay.change_just_before_a_request_*` and `step_inside_a_handover_*` accept a freeze | The promise has no such exception. `handovers_bridge_a_delay_step` asserts it. |
| `RateControl.queue_of_any_depth_*` holds with its seed | With `inter`, 3 of 20 seeds exceeded 250 ms, and a fourth started two recoveries. `RateControlKnownIssue` asserts the limit over 1,000 seeds. |
| `SkippedTicks.of_a_lowered_frame_rate_*` ignores 2 s | Right before. `known_issue_of_a_sudden_cpu_limit_reach_the_renderer` has the earlier window. |
| `Jitter` and `BurstLoss` use a pose tracker | Right before. `ReferenceDevice` has both without it, and passes. `UpdateFlood` and `Display` were not tried. |
| `ScenarioFaults.one_player_on_a_short_route_*` has one fault per run | `one_player_survives_consecutive_faults_of_its_overlaps` has all six in one run, and passes. |
| `PathDelay.every_pair_of_paths_*` limits predicted frames only on short paths | Wrong before: that guard is defined for the reference link. |
| `SlowMajority.keeps_the_first_leader_*` | Wrong before: Raft lets a voter that has not heard the winner depose it. |
| `ArrivalBurst` and `LoadedSite` fill to 85.5% (fault checks) | As strict: 90% of 0.95 and 85.5% of 0.9 are both about 95% of the capacity. |
| `Thrashing` and `FailureDetectorTest` allow a request after 100 ms | The promise is that a pause of 200 ms moves nobody, and `Thrashing` still asserts it. |
| `LimitedServer.keeps_a_picture_for_all_*` allows 10 frames per second | It also demands 20% unaffected players, which the earlier one did not. The earlier limit of 15 was not restored. |
| `FailureDetectorTest`'s later limits, `ServerHealth`, `StallPrior` and `Playout.gaps_far_beyond_*` (fault checks) | They follow documented changes of the design, within the promises. The earlier limits were not restored. |
| The fuzz targets `peer`, `storage` and `migration` accept an error | Right: a node must stop on corrupt storage or a contradicting voter, and the error is how it stops. |
| `PositionFixTest` follows a jump after 8 to 9 s instead of 10 to 16 s | Wrong before: the manual promises 8 s. |
| `LimitedServer.admits_only_what_fits_single_workers` expects 2 joins instead of 3 | Wrong before: joins may not take the headroom. |
| `test_a_wall_clock_step_beside_a_dead_voter_stops_nothing` | Wrong before: it required a needless stop. Lost monotonic time must still cause one. |
| `SequencerTest.holds_inputs_*` and `test_dashboard_is_not_green_*` | As strict: only the setup changed. |
| The simulator grants 5 s after an instant restart of all voters, restarts the input limit at a restore, checks a lost opening against the later restore, and counts the frame buffer from the displayed tick | Wrong before, by the definitions. |
| The simulator takes an undecided dispute for an outage | Wrong before. It also excused a voter that the leader could not reach, and no longer does. |
| `Failover.does_not_happen_on_scheduling_or_disk_stalls` | Wrong before: it forbade the documented transfer from a stalled disk, and failed for 8 of 30 seeds. It now has ten seeds, and permits only those transfers. |
| `TieTest` | Wrong before: it required that an edge shows a disputed tap. |
| `a_silent_peer_times_out_during_and_after_the_handshake` | As strict. Its timeout of 1 s now starts after the handshake. |

Three tests were loosened when the [quorums](quorums.md) came. A model that had not changed them restored each to see why it fails.

| Test | Verdict |
| --- | --- |
| `RandomFaults` emptied no disk while other voters still lacked the first log | Too loose. The faults are the earlier ones again. Only a run that ends with a quorum of empty voters, after a lost disk, may stay without progress, as the manual says. With three voters and two learners, that is seed 13. Safety is checked in it too. |
| `ForeignDisk` allows 2 s after a start of all voters, and no progress for three | It cannot be restored. Without the refused voter, two of three could be an old disk and a lagging one, and four or more await it for 1 s by design. It now also runs on four and six voters. |
| `SlowFeed` accepts either site for the join | It cannot be restored with its timing: at 220 ms, a join in the cluster's first moment goes to the second site. `sends_a_join_to_the_nearest_site_*` has the earlier assertions for a join 2 s later. |

**Open.** The simulator's outage includes an inactive voter that cannot reach every lease holder beside a dead voter. That is looser than
the definition, by which an intact restart counts as up, and it trusts the node's own list of lease holders. It is the
[cost of detecting a revert](bugs/consensus/reverted-voter-with-running-clocks.md), and `KnownIssue.play_continues_*` asserts the stricter promise.

## Loosened between releases 0.5.2 and 0.6.0

A review of the history found these. Each original was run again, adapted only to today's interfaces. *Known issue* means that the original is an
expected failure with a row in the [known issues](../docs/known-issues.md), beside the weaker passing test.

| Loosened in | Original | Today | Test |
| --- | --- | --- | --- |
| f2f07c53, c6b10b26 | A saturated host's 30 players leave without an ungated switch | Passes, and replaces the allowance of 6 | `StallingServers.a_saturated_host_*` |
| c6b10b26 | 4 s of saturation move nobody | Known issue: all 30 move. It contradicts the evacuation within 3 s, whose stalls are the same until then. | `StallingServers.known_issue_*` |
| f2f07c53 | Stalls of 100 ms start no recovery, and those of 200 ms complete none | Known issue: 62 ungated switches. It is the price of [hedged recovery](hedged-recovery.md), which the design ordered. | `Thrashing.known_issue_*` |
| f2f07c53 | `LimitedServer` allows no recovery attempt | Restored as the fixture's default. Only tests that stall the edge, cut its CPU time by a quarter or more, or limit its link unannounced allow cancelled hedges, which that design orders. They have up to 120. | `LimitedServer.*` |
| 5622c6dc | A second network stall of 300 ms moves nobody | Known issue: all 40 move. For 117 ms it equals the crash that `a_source_that_has_stalled_before_*` replaces by then. | `HedgedRecovery.known_issue_a_network_*` |
| 2fc50dd3, 35a908a9 | A tap p99 of 150 ms with pauses of 80 ms | Known issue. The p99 was 149 ms in nine seeds of ten and 151 in one, so the test now bounds the slowest tap: 167 to 182 ms. | `StarvedServers.known_issue_a_tap_*` |
| 67c084d5 | At most 0.05% missed with a quarter of the CPU time | Known issue, at the original limit | `LimitedServer.known_issue_players_with_cheap_*` |
| e60e360a | A sole voter refuses an old image | Known issue: no witness remains | `RollbackKnownIssue.sole_voter_*` |
| e60e360a | The holder of commits that no edge received rejoins | Passes | `RevertedVoter.holder_of_commits_*` |
| f007313c, a22cf316, e60e360a | Three voters resume beside a dead one, and five beside two | Not restored: the design of the [quorums](quorums.md) ordered the wait, and quorums of four of five. Three voters are a known issue. | `KnownIssue.play_continues_*`, `DeadVoters.*` |
| a22cf316 | A later member does not undo a cold copy without `recover` | Passes on real processes, whose disks reveal copies. A sole voter now exits instead of waiting. For disk images it is a known issue, in 54 of 80 seeds; that design allowed dropping the inference of restores. | `operations.*cold_copy_without_the_command`, `ColdCopy.known_issue_*` |
| e60e360a | Progress within 1 s of a cold start beside a foreign disk | Known issue. Three and four voters wait by design. Five and six wait 1 s for a reply that would let them tolerate another old disk, which is worth more than the second. | `ForeignDisk.*` |
| e60e360a | `RandomRollbacks` with 100 seeds | Passes | `RandomRollbacks.*` |
| 72bc4479, c19ec4c4, 018e284a | The simulator excuses only the loss of a majority | Not restored. The definition of an outage includes the waits of the rejoin gate, and `recover` writes one directory by design. That wait is now a known issue. Wiping a log's only copy is beyond any guarantee, and a rollout that awaits a leader follows `/readyz`. | `Recover.known_issue_*` |
| 25df257c | An unstated quota costs no two refreshes in a row in 400 seeds | Seed 370 failed, and each change of the timing selects other seeds. All 400 run again: none of the first 40 may fail, and two of each further 40. An expected failure at that rate would pass in a third of all builds, so a quota that falls shows the defect. | `UnstatedQuota.*`, `LimitedServer.known_issue_an_overestimated_*` |
| ceebc634 | Bursts stay below the mean frame in seeds 1 to 10 | Known issue. The skipped seeds hid a failure: seed 7 has 151 KB against 144. Seed 4 then failed too, with 323 against 275. The passing test bounds all ten by the first frame. | `InterStream.known_issue_*` |
| 71facc20 | A lasting link limit, in 10 seeds | Fixed since, and tested in 50 | `LastingLinkLimit.*` |
| 2fc50dd3 | Recoveries at 45% loss, in 40 seeds | Known issue. Its 400 seeds include the 40, and so demand more. | `KnownIssue.recoveries_under_a_sudden_loss_*` |
| f235fb04 | The nearest site serves a join if all feeds are slow | Known issue: 15 of 20 seeds fail at a backhaul of 220 ms. The cause is not which feed starts first, as that commit says. `SendWindow` allows 30 unacknowledged updates whatever the round trip, so each feed stops for 400 ms of every second. The window must grow by the path's round trip. | `SlowFeed.known_issue_*` |
| f2f07c53, bd469d26 | `latency_targets.py` checks all guards | Short pauses and stalling servers have the guard on ungated switches again, and the freeze promise. Simulated with 500 players, the former passes, and the latter misses both: 55 switches, and 67 ms. Dead edges keep three waivers, since guards are defined for runs without faults. | `benchmarks/latency_targets.py` |
| 348cdbee | Any refusal is a finding of the fuzz target `storage` | Restored, except for the refusal of another node's files, which the manual promises | `fuzz.*storage` |

Three other tests were loose. `BackendServerTest.full_queue_*` now shows that the read passes the queue. `HedgedRecovery.a_running_twin_*` passed without
a figure, and now needs either that figure or no missed refresh. The test of taps is above.

| Promise of 0.5.2 that the manual had weakened | Today |
| --- | --- |
| A pause of 200 ms costs only a gap | Known issue |
| A silent edge is left after 230 ms | Known issue for edges that stall, and for long paths |
| Five voters tolerate two dead, and three an intact restart beside a dead one | Five need four by design. Three are a known issue. |
| Four voters wait beside two old disks | Holds again. A single voter's image is a known issue. |
| Only the loss of a majority is an outage | The gate's waits count too, by definition. |
| No wait of six voters, or for the holder after `recover` | The former is the safe refusal that tolerating two old disks needs. The latter is a known issue. |
| Edges keep running through a cold restore | Holds again |
| An address change costs 4 ticks, and a tunnel 500 ms | Stated, and a known issue on long paths |
| A p99 freeze of 0 in the city | Stated, and a known issue |
| A pose age of 53 ms with blackouts | Known issue |
| A refused join tests a quota's end at once | Known issue |
| A restart replays about 1 s | Known issue in large worlds |
| Only a replaced world gives `missed` events | Known issue |
| Probes of a policer cost no refreshes | Known issue |
| The admin secret goes only to configured addresses | Holds again |
