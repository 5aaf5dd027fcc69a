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
