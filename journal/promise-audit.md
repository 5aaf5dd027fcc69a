# Auditing the promises on real processes

**Problem.** No record of real clients under faults had been checked since the quorums, the backend API, records, cues, content versions, rolling
upgrades, engine processes and timelines came. Each had tests of its own, but none ran together. A model that wrote none of that code listed the promises and
wrote [the audit](../docs/audit.md).

## The oracle

| Option | Result |
| --- | --- |
| Compare frames with the acknowledged inputs, as `check` does | It cannot see records, commands, neighbors or a restore. |
| Replay the nodes' logs | It would trust the product's own decoder and rules of commitment. |
| **Let the rules chain an event to every change, and draw the last event's id into each frame** | Chosen. Only public interfaces are used. A lost or forked commit breaks the chain, and each frame has one right value. |

Restores make the events a tree, and the checker derives each history from the restores' and backups' ticks alone. The ticks just before a restore that the
backend had not read yet cannot be checked, which is 0.2 to 0.5% of the frames.

The product's own `/faults/isolate` was not used for partitions, since it cannot cut one path or one direction.

`audit.promises_hold_and_each_check_can_fail` corrupts a real record once per check, and requires that check to fail.

## Promises

| Source | Promise | Check |
| --- | --- | --- |
| Brief | An acknowledged input is applied exactly once, in order, at one tick, in whichever instance serves. | `input_order`, `acknowledgements`, `frame_state` |
| Brief | Ticks increase strictly, from one stream at a time. Predictions end after 30 ticks. | `frame_order` |
| Brief | Frames resume within 2 s of an edge's failure, and 5 s of the quorum's return. Joins and acknowledgements take as long at most. | `frame_gaps`, `input_delays` |
| Brief | The p99 freeze is 0, a failed match cancels, and a destination without CPU time refuses. | Not here: `run` and `check` |
| Brief | An edge never exceeds `max_sessions`. | `capacity` |
| Storage | Two old or empty disks of six, a crash of all voters, and `recover` from three disks lose no commit. | `acknowledgements`, `event_durability`, `command_replies` |
| Storage | A memory snapshot or a clone loses none. | Not here: the simulator |
| Feed | Views are exact, and no client sees an unconfirmed state. All replicas have one hash. | `frame_state`, `replicas` |
| Client API | No input applies under two handles, and a replaced one gets no later frame. A handle ends only for its documented reason, and always if a restore has undone an acknowledged input. One that loses nothing continues. | `handle_exclusion`, `session_ends`, `rollback_events` |
| Client API | `SESSION_STARTED` precedes the first frame. `FRAMES_STOPPED` reports exactly the gaps of over 1 s, and `FRAMES_RESUMED` their end. | `stream_events`, `stop_notices` |
| Backend | Each command applies exactly once and in order, and a repeat returns the original ticks. No node answers from an earlier state. | `command_order`, `command_replies`, `producer_state` |
| Backend | A reader stores each event exactly once and in order. It is told exactly what a restore or a cold copy has undone. | `event_order`, `event_durability`, `rollback_notices` |
| Backend | A reader misses exactly the events that were acknowledged in its world's history, and is told so. | `missed_notices` |
| Backend | `sequence_conflict`, a 503 within 2 s, and a full outbox | Not here: the backend's own tests |
| Backend | A closed session ends, applies no later input, and its tokens stay revoked through a restore. | `revocations` |
| Backend | Records outlive sessions, and a scene has exactly its account's. | `private_records` |
| Backend | No other edge receives them. | Not here: `benchmarks/backend.sh --scan-edges` |
| Cues | Each arrives at most once, with its frame, and at least once from a displayed instance. | `cue_uniqueness`, `cue_delivery` |
| Updates | The content version depends only on the state tick, and only an activation changes it. | `content_versions` |
| Updates | New rules activate at one tick once every member has them, and each world is migrated once, also a restored one. | `rules_versions` |
| Upgrades | Two releases compute one state, and an upgrade, a downgrade or an activation ends no client. | `replicas`, `session_ends`, and all others during it |
| Engines | A failed engine ends only its stream, which recovers. None outlives its edge. | `frame_gaps`, `engine_cleanup` |
| Operations | No node exits by itself, and SIGTERM ends one with status 0. | `node_exits` |
| Operations | Replacing a voter, rotating the keys and undoing a restore lose nothing and end no other client. | All, during these steps |
| Timelines | They list each attempt once, and survive the loss of any edge and one logic node. | `timeline_accuracy`, `timeline_completeness` |

## Runs

All had the default load, and six voters except seed 4, which had four. The machine had two to four runnable threads per core, and lost up to 49% of its CPU time to its host.
From seed 5 on, each input costs a CRC of 256 KiB, so that the nodes apply inputs in parallel.

| Seed | Code | Faults and restarts | Frames | Acknowledged inputs | Commands | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 3cf7ff5 | 201 | 221,814 | 75,909 | 123,443 | A and B. The run ended early, on an error of the script in `recover`. |
| 2 | 3cf7ff5 | 377 | 398,271 | 105,876 | 234,465 | None. It ended early, since the script restored a backup from before `recover` without `--allow-other-cluster`. The manual now says so. |
| 3 | 3cf7ff5 with the fix of A | 304 | 356,096 | 112,194 | 215,368 | B, twice. The checker was one tick off at a cold copy, which is corrected. |
| 4 | The same | 251 | 330,768 | 69,618 | 218,845 | None |
| 5 | d34a41b | 273 | 351,295 | 109,840 | 216,416 | B, C, and D in 7 cases |
| 6 | f73dde1 | 366 | 436,872 | 161,576 | 337,138 | D in 298 cases, for up to 18 s |
| 7 | 9ecacf5 | 84 | About 91,000 | | | D in 370 cases. E ended it during the downgrade. |
| 8 | 9ecacf5, on eight cores, with six steps | About 130 | About 127,000 | | | D in 239 cases. A time limit ended it after `recover`. |

**No run lost, repeated or reordered an input, a command or an event, or showed a wrong frame, record, cue or content version.** In the four that ended early, the comparison of the
last commands or the last page with the surviving history fails by construction, and shows nothing.

| | Finding | State |
| --- | --- | --- |
| A | [A lagging node renewed a revoked session's credentials](bugs/state/renewal-on-a-lagging-node.md). | Fixed |
| B | A join or a recovery gets a spare engine that has just hung, and waits for its timeout of 2 s. The gaps were 2.15 to 2.63 s. | The client now leaves such a renderer. No run of the second audit with spare CPU time had such a gap. |
| C | Restoring a backup from a history that another restore had undone gives `missed` events. The manual said so only of a replaced world. | The manual and the checker are corrected. |
| D | Frames and acknowledgements take over 2 s. In seed 8, an input took 2 ms of wall-clock time, and the leader deferred up to 99% of the sessions, so the costlier rules had overloaded a logic tier that lacked CPU time. | [Traced below](#the-waits-on-a-starved-machine). |
| E | An edge with engines was killed and started 180 ms later, and its UDP port was still bound. Running engines hold no such socket, so we infer an engine that was being spawned. | [Fixed](#the-port-of-a-killed-edge). |

A restore sometimes ran twice, since the imagined next release overwrites `last_restore_id`, and the command then reports a failure.

## The second audit

Another model that had written none of the code listed the promises again. It added learners, a full edge, idle players, a slow reader, four procedures and five checks.

| Seed | Code | Machine | Faults and restarts | Frames | Acknowledged inputs | Commands | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 401 | e6bce1fe, with the first audit | Idle, 6% stolen | 258 | 253,785 | About 66,000 | | None |
| 11 | 4d914ebd | Shared, at a load of 150 on 32 cores | 337 | 466,332 | 184,770 | 327,702 | D in 369 cases, for up to 22 s |
| 12 | 4d914ebd | 16 cores of its own, 6% stolen | 266 | 316,435 | 94,663 | 185,154 | None |
| 13 | The same, with learners | Shared, as for seed 11 | | | | | Stopped by us after five steps in 6 minutes, and not checked |
| 14 | The same, with learners | 16 cores, 9% stolen | 371 | 307,730 | 53,708 | 180,693 | None |
| 15 | 09c43c4c, with the audit of fc5221fa | 16 cores, 7% stolen | 389 | 340,646 | 77,875 | 199,270 | None |
| 16 | ef0c3495, without the upgrades and the activations of a format and content | 16 cores, 2% stolen | 197 | 197,518 | 61,516 | | None |
| 402 | c808d1e8, with every step | 16 cores, 11% stolen | 462 | 391,218 | | | None |

### Missed events

The first oracle accepted `missed` after any restore, if the reader had once stored those events. The acknowledged sequence is part of the world, so the oracle now
derives it for each history from the ticks of the recorded acknowledgements. It is one value, except that a node may lag behind the latest acknowledgements, and that an
abandoned request may have applied at an unknown tick. A run has about 170 to 200 pages with `missed`.

With a planted bug that makes each restore acknowledge one more event, the new oracle reported a violation, and the earlier one accepted the same record.

### The waits on a starved machine

They are no regression: the same programs had none on cores of their own. Each of the 251 gaps of over 2 s in seed 11 came with `logic_outage` or `feed_lagging` at its client.
In the longest, an input of about 100 µs took 4 ms, so a node had a few percent of a core, which is less than the offered inputs need. That may delay inputs, but ticks should continue:

1. A small entry fits into one time slice. The estimate is the least of five entries, so it permitted about 160 inputs.
2. Such an entry took 0.7 s, and the leader sealed several while its threads ran the first.
3. The voters fell behind and elected another leader, whose limit started again at its maximum.

`ExpensiveInputs.known_issue_ticks_continue_on_nodes_that_are_preempted_during_large_entries` reproduces the first step in virtual time, with a gap of 429 ms. It is not fixed.
A mean instead of the least time [had starved the inputs](early-speculation.md#stolen-cpu-time) on virtual machines. A bound on the sealed inputs that have not been applied is untried.

### The port of a killed edge

A child of `posix_spawn()` holds a copy of its parent's descriptors until it first runs, which a busy machine delays. Engines now start from a thread whose own descriptor table
has only theirs. Retrying the `bind()` was rejected, since it has no right timeout. A test that killed at random times caught the defect in one of five runs, so the
final one stops the child with `ptrace()`, and fails five of five times without the fix. The audit no longer waits for the port.
