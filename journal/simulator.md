# Deterministic simulation

## Problem

The promises must hold under overlapping faults whose windows last milliseconds, such as a destination that loses its
feed between admission and the attach record. A real run plays a dozen faults in two minutes and cannot be repeated. In
the design study, a simulation of the log alone found that a rolled-back disk breaks 123 of 300 seeds without the rejoin
gate. That experiment was not repeated; this simulator covers the whole service instead.

## Decisions

| Decision | Alternative, and why not |
| --- | --- |
| Host the real state machines, encryption and erasure code, with a 16x8 game | The real game costs 35 µs per simulated frame (839,681 frames in 29 CPU-seconds, 120 players). A random seed costs 0.13 CPU-seconds, or 19 µs per frame including the logic tier. Fake ciphers would skip the replay window and the key derivation. |
| Derive outages from the state of the faults, sampled every 10 ms and rounded inwards | Deriving them from missing commits would excuse a stuck election. Counting overlapping fault records, as a real run does, cannot describe a partial partition. |
| Use a few kinds of faults per seed | With all kinds in every seed, most gaps would fall into the 5 s after a cold restart, where no recovery limit applies. Not measured. |
| Keep each player until it has completed a handover after the faults | A fixed quiet period would have to cover the selector's longest backoff, 96 s. A seed now lasts 24 simulated seconds on average. |
| Pool freezes over all seeds | A seed has about 13 handovers, so its p99 is its maximum, and the faults include 10% radio loss. |

## Bugs found

The first 6,000 seeds found nothing in the service. Adding one fault, the failure of a recovery's destination, made 6 of
the next 6,000 exceed the 2 s limit. `tests/simulator/recovery_regression_test.cpp` has scripts for the fixes, except for
the probe interval.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Joins of 2.7 and 2.9 s beside a healthy site | Nothing is probed during an attempt. After a 700 ms attempt every reply was outdated, which counted as a refusal by all sites. The client waited, forgot the broken site and chose it again. | A cancellation starts a new round of probes. |
| Recoveries of 2.4 s | Two or three sites admitted the player and could not commit. Each cost 700 ms, and a site's exclusion of 500 ms expired during the next attempt. | A failed site moves to the end of the ranking, and the first frame times out after 450 ms. |
| A recovery of 2.05 s | After a cancellation, the client asked no site for 1.2 s. The probable cause is lost probes, which had slowed to one per 400 ms. | The probe interval restarts at 40 ms after a cancellation. |
| A gap of 3.3 s | Source and twin both lost their feeds. The client probed no third site until the gate timed out. The lagging twin then counted as evidence of a logic outage, which cost another second. | A handover ends when the source has been suspect for 300 ms, and the evidence is discarded. |
| Players replaced healthy instances after a cold restart of 0.6 to 0.8 s (no violation; seen in a log) | The tick clock restarts behind the clients' timelines. An edge rendered a tick requested on the old clock, could not render the earlier ones, and fell silent. | An update names its clock epoch, and an edge renders no future tick for another epoch. That left 3 of 17 recoveries in the test: the edge ignored a new epoch until the connection's first pong, and now adopts it at once. |
| A gap of 2.12 s, in 1 of 20,000 new seeds (101108 on 3 voters) | One loss burst dropped 15 probe replies in a row. A burst lasts a number of packets, so probes that had slowed to one per 400 ms stretched it to 1.8 s. | After 450 ms without any reply, one more probe goes out every 25 ms. The seed's longest gap is then 650 ms. |

Two failures were errors of the evaluation. Both corrections have a test.

- An input was blocked by two outages 0.5 s apart, and only the second was counted. An input is now excused exactly when
  no 2 s without an outage follow it.
- A player suspended for several seconds created fewer taps than the workload check expected.

## A slow leader kept leading

Seed 203484 on 5 voters, 1 of 20,000 new seeds, failed: a join took 3.7 s. The replies of voters 3 and 4 do not reach
the leader 1 or voter 2, and the leader's disk then takes 100 to 600 ms per write. Its majority of 1, 2 and 5 commits at
that pace, so every edge lags and refuses joins. Voters 3, 4 and 5 could form a healthy majority, but all still hear the
leader's heartbeats.

| Option | Result; the first three on paper |
| --- | --- |
| Step down when commits are slow and a voter is silent | If that voter is really dead, the election needs the stalled disk too, and slow commits become an outage. Under overload it would bring back repeated elections. |
| Transfer when the leader's own disk is the slow one | The same, and the transferee may be voter 2, whose majority is no better. |
| Followers report the pre-votes that they hear | Voters 3 and 4 send none. |
| **Probe whether a healthy follower reaches a majority without the slow voter, and transfer only then** | Chosen. Voter 5 leads 0.17 s after the stall begins, and the join takes 0.12 s. A dead voter answers no probe, so it causes no election. |

## Planted bugs

Seeds 1 to 200 on 3 voters:

| Bug | First failing seed | Failing seeds | Detected by |
| --- | --- | --- | --- |
| `no_input_deduplication` | 1 | 200 | A frame's input digest |
| `switch_to_older_tick` | 1 | 200 | The order of displayed ticks |
| `acknowledge_before_commit` | 5 | 62 | Unequal state hashes, or a lost acknowledged input |
| `no_rejoin_gate` | 16 | 19 | A truncation of committed entries, unequal state hashes, or a lost input |
| `no_lease_expiry` | 18 | 17 | An instance that remains after all players have left |
| `no_epoch_check` | 33 | 2 | A revived instance in the log |

Wrong guess: the failure of a recovery's destination was added to make late attach records frequent. It left the
detection rate of `no_epoch_check` at 1% (1 of 100 seeds before, 2 of 200 after), and found the bugs above instead.

## Coverage in version 0.2.0

A seed draws 3 or 4 sites on a ring, 6 to 10 players who ride around it, and up to two learners. Frames are 16x8 pixels.
In 30% of the seeds, the entry size limit may fall to 32 bytes, so that the leader queues and defers inputs.
Some players join and leave during the faults, and some sites hold only 1 to 4 instances. For 13 s, 3 to 14 faults of a
few kinds overlap, each lasting from 15 ms to 10 s.

| Where | Faults |
| --- | --- |
| Logic node | Process crash or power loss, both with torn writes; pause, isolation, planned restart, restart of the tier, a diverging replica, with or without a majority against it |
| Disk | Slow (5 to 50 ms), stalled (100 to 600 ms), blocked on the leader, full, corrupt, old (also with a stale record), empty, of another cluster |
| Operator | Removal and return of a learner, replacement of one or all voters, a rules rollout, a restore of a backup or of a cold copy, a command abandoned at any step |
| Server network | Two-way, one-way and partial partitions, loss, duplication, reordering, connection resets, 70 to 300 ms per snapshot chunk |
| Edge | Crash, pause, isolation, one-way partition, throttled feed and drain, at random or aimed at a handover phase; failure of a recovery's destination; wall clock steps; a second edge with a live site's id |
| Player | Radio outage, suspension, address change, exit without a release, restart with the old process dead or running, burst loss, jitter, duplicated and replayed datagrams |
| Clocks | Offsets, drift of up to 200 ppm, steps, lost time |

Faults stay within these limits: fewer than half of the voters have lost data at once, one site with room for all
players is healthy, a site is healthy while it has a duplicate, one replica diverges at a time, and the operator runs
one procedure at a time. The summary counts the rare events that the seeds reached.

### Checks

| When | Check |
| --- | --- |
| Always | The promises of [definitions.md](../docs/definitions.md) on inputs, frames, order, the gate and capacity |
| Always | Logic nodes have equal state hashes at equal ticks, and so do a session's twins |
| Always | The inputs that reach the game's rules are each process's inputs, once and in order, at the acknowledged ticks |
| Always | A process ends with the right reason if, and only if, another replaced it or a restore took its session or an input that it knew to be applied. It displays nothing of the world after that. |
| Always | A diverged node applies at most 2 s of entries. An abandoned command has no effect after 2 s. A node on a foreign disk never serves. No other node halts or exits. |
| Always | Each entity is migrated once per rules version, and the directory never names a duplicate edge |
| Always | The log holds at most two instances of a session, and never revives an ended one |
| Outside outages | A first frame and a recovery each come within 2 s. An input is acknowledged if 2 s without an outage follow it. |
| After the faults | Every procedure finishes, every remaining player completes a gated handover, and every voter catches up |
| After the players leave | No edge holds an instance or a reservation, and the log holds no instance |

One seed has too few handovers for a 99th percentile, so a freeze does not fail it. The summary counts the handovers with
a freeze over all seeds. `--scenario` does check the freeze limit.

An **outage** follows from the injected faults:

- A player's radio is cut, or its application is suspended.
- No majority of usable voters can all exchange messages. A voter is usable if it runs, is not paused, can write,
  and holds neither foreign data nor a diverged state. It counts from the restart of its process. Only after a power
  loss or a loss of data must it first catch up, or reach every other voter.

Frames must resume within 2 s of an outage's end, or within 5 s if a voter was down during it. A leader failover, a slow
disk, a lossy network, a rollout, the restore of a backup and any edge fault are not outages.

### Results

`twinrender simulate --seed 30001 --seeds 3000 --voters N`, on one AMD EPYC virtual machine:

| Voters | Failed seeds | Handovers | With a freeze | Quorum losses | Longest gap after an edge fault | CPU per seed |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 0 of 3,000 | 33,273 | 440 | 3,120 | 1,100 ms | 0.15 s |
| 5 | 0 of 3,000 | 33,545 | 479 | 2,499 | 1,117 ms | 0.18 s |

The freezes include handovers during radio loss and logic faults. The 20,016 seeds from 200001 on also pass on 3 and on 5
voters.

### Planted bugs

The tests run 100 seeds for each voter count, and check that each `--plant` value is detected. `lab/simulator/` plants
them from outside the product.

| Bug | Planted by |
| --- | --- |
| `no_input_deduplication` | Giving a resent input the session's next sequence |
| `acknowledge_before_commit` | Confirming the entries that a partition drops |
| `no_rejoin_gate` | Answering a restarted node's gate at once, with an empty log |
| `old_disk_skips_gate` | An intact-disk record that confirms any disk |
| `switch_to_older_tick` | Repeating the last tick in a new stream's first frame, between the client and the checks |
| `no_lease_expiry` | Leases of 24 h |

### The model

| Part | Model |
| --- | --- |
| Peer messages | 0.2 ms plus jitter; they may be lost, duplicated and reordered |
| Feed connections | In order, after `backhaul_ms`. They stall during a partition, close after 2 s without contact, and reopen within about 0.4 s. |
| Edge worker | Wakes every 4 ms. A frame occupies it for the game's `expected_frame_cost_us` plus the site's `render_extra_cost` and `render_serial_cost`. |
| Radio | The load generator's emulated link |
| Not modelled | CPU time of logic nodes and clients, threads, TLS, kernel buffers |
