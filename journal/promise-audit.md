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
| Brief | The p99 freeze is 0, a failed match cancels, and a full destination refuses. | Not here: `run` and `check` |
| Storage | Two old or empty disks of six, a crash of all voters, and `recover` from three disks lose no commit. | `acknowledgements`, `event_durability`, `command_replies` |
| Storage | A memory snapshot or a clone loses none. | Not here: the simulator |
| Feed | Views are exact, and no client sees an unconfirmed state. All replicas have one hash. | `frame_state`, `replicas` |
| Client API | No input applies under two handles. A handle ends only for its documented reason, and always if a restore has undone an acknowledged input. | `handle_exclusion`, `session_ends`, `rollback_events` |
| Backend | Each command applies exactly once and in order, and a repeat returns the original ticks. No node answers from an earlier state. | `command_order`, `command_replies`, `producer_state` |
| Backend | A reader stores each event exactly once and in order. It is told exactly what a restore or a cold copy has undone. | `event_order`, `event_durability`, `rollback_notices` |
| Backend | A closed session applies no later input, and its tokens stay revoked through a restore. | `revocations` |
| Backend | Records outlive sessions, and a scene has exactly its account's. | `private_records` |
| Backend | No other edge receives them. | Not here: `benchmarks/backend.sh --scan-edges` |
| Cues | Each arrives at most once, with its frame, and at least once from a displayed instance. | `cue_uniqueness`, `cue_delivery` |
| Updates | The content version depends only on the state tick, and only an activation changes it. | `content_versions` |
| Upgrades | Two releases compute one state, and an upgrade, a downgrade or an activation ends no client. | `replicas`, `session_ends`, and all others during it |
| Engines | A failed engine ends only its stream, which recovers. None outlives its edge. | `frame_gaps`, `engine_cleanup` |
| Operations | No node exits by itself, and SIGTERM ends one with status 0. | `node_exits` |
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
| B | A join or a recovery gets a spare engine that has just hung, and waits for its timeout of 2 s. The gaps were 2.15 to 2.63 s. | The client now leaves such a renderer. D hides whether that suffices. |
| C | Restoring a backup from a history that another restore had undone gives `missed` events. The manual said so only of a replaced world. | The manual and the checker are corrected. |
| D | Frames and acknowledgements take over 2 s. In seed 8, an input took 2 ms of wall-clock time, and the leader deferred up to 99% of the sessions, so the costlier rules had overloaded a logic tier that lacked CPU time. | **The time limits are not shown on this code.** The code and the rules changed together, so a regression is not excluded. It needs a run on an idle machine. |
| E | An edge with engines was killed and started 180 ms later, and its UDP port was still bound. Running engines hold no such socket, so we infer an engine that was being spawned. | The packaged unit starts it again after 1 s. The audit now waits for the port. |

A restore sometimes ran twice, since the imagined next release overwrites `last_restore_id`, and the command then reports a failure.
