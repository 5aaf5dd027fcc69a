# The intact-disk record

[Larger quorums](quorums.md) have replaced this shortcut. Only a single voter still keeps a record.

**Problem.** Every start waited for all voters. With one of three dead, restarting a process stopped every picture until
the dead voter returned, although a majority ran on sound disks.

| Question | Options | Choice |
| --- | --- | --- |
| What must match | Equality; at least the recorded state | At least. Under load a crash nearly always leaves writes beyond the record, and no promise depends on them. |
| What is recorded | A counter; term and position; both | Both. A counter misses a corrupt last record of an earlier segment. A position alone lets an old disk vote twice. |
| What an intact node skips | The whole gate; the silent minority | The minority. It needs a majority to know when it has caught up, and nothing commits without one anyway. |
| Where | `RuntimeDirectory`; System V memory; `/dev/shm` | `/dev/shm`, with `RemoveIPC=no`. One location serves plain processes and the unit. Two would leave a stale record, which could confirm an old disk. |

The file is named by cluster and node, not by directory, so a run on a moved directory replaces the earlier record.

The options were compared by reasoning, and only the chosen ones were built. In `IntactDisk` tests, two of three voters
restart with 10 to 30 ms syncs in flight and commit within 1 s in 200 of 200 seeds. A record that confirms any disk
violates safety in 4 of 30 random seeds with three voters and 3 of 30 with five.

## Stale records

**Problem.** A record confirmed an old disk whenever both were old: after a run under another user or on another machine,
or after a virtual machine returned to a memory snapshot. With real processes, such a voter and a lagging one elected a
leader without 10 s of committed ticks.

| Option | Result |
| --- | --- |
| Remove the record | Rejected: a process restart beside a dead voter would stop the city again. |
| One record for all users, or the directory's inode in it | Rejected: neither sees a run on another machine. |
| Peers confirm only a random id that they heard from its node | Safe, but a voter that was down at that time cannot confirm, so five voters could stop with an intact majority. |
| A log entry for each new record | Rejected: it cannot commit when the cluster needs that voter. |
| A new id at every start | Rejected: a kill during the announcement would invalidate an intact record. |
| **Ordered generations, which a majority of the other voters learns** | Chosen. Any later majority that includes the node includes one of them. |

- Peers keep the generations in their own records, and a rebooted peer learns them again in its gate. A reply counts only
  if its sender's generation is the latest known, so an acknowledgement from before a known reboot does not.
- All voters can forget at once, and numbers could then fall. A number therefore starts at the log's index, and a record
  must equal the latest generation, not merely reach it.
- Wrong guess: that peers suffice. If all voters once ran as another user, their stale records confirm each other, although
  only one disk is old. The data directory now names its record, so a current disk refuses a stale one.
- Voters exchange the table every second, since a partition followed by a removal could leave too few who know it.

A memory snapshot restores the generation too, and usually the running process, so only clocks reveal it.

| Option | Result |
| --- | --- |
| Check the wall clock at the start only | Misses a process that the snapshot restores. |
| Take the full gate at every wall clock step | Stops the city beside a dead voter. |
| **Suspect a step, and let the voters' monotonic clocks refute it** | Chosen. A step costs one round trip and no election: new entries apply within 4 ticks in 30 of 30 seeds. |
| **Also suspect a voter's clock that jumps ahead** | Added, since NTP corrects the wall clock only later. Each peer message gains 8 bytes. |

Only a voter whose clock offset is known can refute a suspicion, and a new voter's offset was first measured up to 1 s after
its promotion. In 2 of 40,008 runs, a wall clock stepped in that second beside a paused voter, and no frame came until the
pause ended, after 2.85 and 3.5 s. A change of membership now starts the exchange at once. If that exchange is lost, the
window of 1 s remains.

A leader that noticed the step while it sealed a tick discarded that entry, and its commands waited for their repetition. Two steps
delayed the switch by 67 to 200 ms in 5 of 12 simulated handovers. It now seals after the refutation, and none was delayed.

A suspended machine whose monotonic clock stops looks the same as a reverted one, and takes the full gate.

Wrong guess: that a reverted leader is harmless until it hears a voter. A review reproduced that it appends other entries at
positions that it had used, and keeps them through the gate. Each of three paths has a `RevertedLeader` test that failed:

| Path | Fix |
| --- | --- |
| The copy skips entries whose position matches | It compares their data too. |
| The reverted log is the longest | A node that leaves Raft for lost time removes what it appended after the last voter's message. |
| A follower that was cut off accepts the entries | It holds a silent leader's outdated requests until that leader has answered its clock. Dropping them made the leader resend a paused follower's backlog. |

The simulator also found that such a node kept its estimate of the tick clock. The next leader continued it, and no frame came
for 5 s. The node now discards it. That alone left 1 of 1,200 seeds failing, because a peer had adopted the estimate during the
suspicion, so a suspect node also sends none.

A leader and a follower that lose equal time, within 250 ms, refute each other's suspicion. In 1 of 40,000 runs that leader
continued 2.7 s behind, and no frame came until the next election, 8.7 s later. There were two causes:

- The leader ignored the third voter's tick clock. While it is suspect, it now advances to a peer's reading.
- Since followers exchange generations, they also passed the old estimate back and forth, so it never expired. Ordinary drift
  could accumulate in the same way. A follower that hears its leader now ignores other readings of that epoch.

If every running voter loses equal time, no reading is left. Frames resumed 4.1 s after a simulated suspension of 10 s.
That was the best case. The tick clock steps back within its epoch, and the estimates of the edge and of the client each
outlast it by 2 to 4 s, in series. A client near a handover then deferred the correction of its timeline, and the handover
could not complete without it. Seed 807211 on 3 voters found it, with 1.5 s of lost time:

| Design | From the voters' return to the last player's first frame |
| --- | --- |
| Wait for both windows | 10.2 s, and 5.5 s for the two players whose correction was not deferred |
| The client follows a step that no round trip explains, and defers no correction above 200 ms | 2.1 s |
| **A feed connection also follows a step that a pong proves** | 0.47 s, the ticks that were displayed as predictions |

One node's lost time must not move a healthy player's clock. An edge still ignores a clock 250 ms behind its published tick,
and a client keeps its estimate while any stream's state is within 200 ms of it.

Seed 809498 had the deferral alone. A suspended client anchored its timeline at the first reading of a new epoch, which had
waited 2.2 s in its socket. Its first frame came 8.3 s after it resumed, and now comes after 14 ms.

A fourth path, a restart with the longest log, was [closed later](storage-limits.md#second-review).

| Removed alone | Tests that fail |
| --- | --- |
| The comparison with the peers' generations | 2 of 3 `StaleRecord` |
| The directory's generation | The third |
| The clock checks | 4 of 4 `MemorySnapshot` |

A start without a record costs one more round trip and one sync: a simulated reboot of all nodes went from 204 to 226 ms
at the median.

## A repaired log

**Problem.** A corrupt segment stays in the directory until a snapshot covers it, and every start that loaded it refused the
record. In seed 808986 on 3 voters, a node had copied its lost entries again, and restarted 3.7 s later beside a dead voter.
Commits stopped for 6.3 s more, until that voter returned.

| Option | Result |
| --- | --- |
| Ignore damage if the log covers the recorded state | Rejected: a lost record can bring back replaced entries of a higher term, which rank above the recorded position. |
| Rewrite the segment after the copy | Rejected: one more write path that a crash can interrupt. |
| **A damaged log must contain the recorded position itself** | Chosen. An entry loads only after its predecessor, so the log holds all earlier ones. That seed has a leader 27 ms after the restart. |

## Exposing a skipped gate

Independent faults exposed a planted record that confirms any disk in 3 of 320 simulator seeds. Half of the seeds now draw a
compound fault: a minority lags, one voter rolls back, and the rest are cut off. Failed seeds of 320:

| Planted bug | 3 voters | 5 voters |
| --- | --- | --- |
| `old_disk_skips_gate` | 69 | 51 |
| `no_rejoin_gate` | 108 | 110 |

## The resulting rules

Before each vote or acknowledgement, a node records its disk's state in `/dev/shm/twinrender-UID/`. The packaged unit sets
`RemoveIPC=no` to keep that record. At the next start, the disk is intact if all of these hold:

- The machine has not rebooted, and the directory holds at least the recorded state.
- The record has the latest generation that the other voters know. A start without it, such as under another user or on
  another machine, tells them a new one.
- The monotonic clock has lost no time, as it does when a virtual machine returns to a memory snapshot: neither the wall
  clock nor a voter's clock has jumped by 250 ms against it.

A running node that sees such a jump pauses for one round trip. It continues if the monotonic clocks of a majority show
that it lost no time, so a step of the wall clock stops nothing. Otherwise it takes the gate as after a reboot.
