# Replicated log

## Problem

One entry of up to 400 KB commits every 16.7 ms. Edges predict for at most 500 ms, so a failover must take much less.
The same code must run in the deterministic simulator.

## Library

The design study measured these on three replicas on loopback, with 100 KB entries and 10 MB snapshots. They were not
repeated.

| Option | Commit p50 / p99 / p99.9, ms | Failover after SIGKILL, median / maximum, ms | Notes |
| --- | --- | --- | --- |
| **libraft 0.22.1, `raft_step` with own I/O** | 1.5 / 3.3 / 13.4 and 2.2 / 7.2 / 11.1 | 199 / 209 | Can be simulated. |
| libraft 0.22.1, libuv backend | 2.4 / 43 / 81 | 182 / 228 | Cause of the tail not isolated. |
| libraft 0.15 | 2.2 / 54 / 80 | 189 / 349 | Lacks later safety fixes. |
| etcd 3.4.23 | 8.2 / 16 / 24 | 100 / 159 | Cannot be simulated; panicked on an empty disk. |

Reading the library's source showed more behavior that we could not use as it is. These were decided from the source,
not by measurement.

| Behavior of 0.22.1 | Handling |
| --- | --- |
| Election timeouts are random from 1 to 2 times the base, and a follower rejects votes until its own has fired. | `ElectionTimer` decides both. The library gets every vote request with `disrupt_leader` set. |
| Each leader timeout puts every peer that has not replied since the previous one into probe mode. A dead peer causes one per heartbeat. | The library gets a timeout only every 100 ms, or when idle. |
| A follower answers new entries only once they are durable, so a disk stall makes the leader step down. | A follower whose disk is behind also answers a local heartbeat. |
| A commit index travels with the next entry, a tick later. | `CommitNotice` goes to all peers at once. |
| A snapshot is one message, which would delay heartbeats. | The follower pulls 256 KiB chunks with `LogCopier`. The library never installs a snapshot. |
| A match index never decreases. | The leader tells a peer that has lost entries to copy them. The study's leadership transfer is not needed. |
| A sole voter becomes leader without a new term, so a learner could hold a different entry with the same index and term. | A sole voter raises its term before each start. |
| A reply to an earlier term has an uninitialized index. | We send that reply. |
| A follower records a membership under its batch's first index, and rolls back to the last one reported as committed. | Memberships start a batch, and each one reports its predecessor. |

Debian's build has no assertions. Against a build with them, the random test failed one: a node with a slow disk
compacted entries before it had reported them durable. Compaction now keeps such entries.

## Election timing

Simulated ms from a leader's failure until every other node has applied a new entry, with 0.5 to 5 ms delay and 1 to
12 ms per sync.

| Design | Voters, fault, seeds | p50 | p99 | Maximum |
| --- | --- | --- | --- | --- |
| Fixed order of succession, random retry | 3, kill, 200 | 192 | 347 | 546 |
| | 5, pause, 200 | 194 | 216 | 486 |
| **Also a tie-break in the pre-vote, and retries in order** | 3, kill, 5,000 | 192 | 216 | 226 |
| | 5, pause, 5,000 | 192 | 213 | 220 |

The first guess was that 15 ms between successors prevents split votes. A trace showed otherwise: the dying leader's
last message reached one follower 11 ms later than the other, both won their pre-votes, and the random retry collided
again. Now the candidate with the shorter log, or else the higher id, abandons a simultaneous pre-vote. The two changes
were measured only together.

The 130 ms timeout is 50 ms of tolerated stall, 25 ms of heartbeat interval and a margin for serializing a snapshot.
In 1,000 rounds of 50 ms stalls on random nodes, with occasional 400 ms syncs, the term did not change.

## Transfers away from a slow majority

A model that did not write the code reviewed `SuccessorSearch` ([simulator](simulator.md)). It is safe, since it only
starts an ordinary transfer. It cannot fire while every voter replies to the leader: those that have stored the timed
entry would be a majority, and it would have committed. The change added tests and altered none.

It could livelock, however, because a probe does not touch the disk, so a silent voter with a slow disk counts as healthy.
Both cases have five voters, three of them with 300 to 600 ms per sync.

| Variant | Terms in the 10 s after one requested transfer, 100 seeds | Entries committed per 30 s if each fast voter cannot hear a different slow one |
| --- | --- | --- |
| No search | 4 to 5 | 1,760 to 1,790 |
| As reviewed | Up to 38 | Mostly 0, in about 115 terms |
| A voter drops probes while its disk lags | Up to 38 | Mostly 0 |
| No search before the term's first commit | 4 to 5 | 140 to 200 |
| **Also 30 s between a node's transfers** | Not repeated | **1,550 to 1,630** |

In the first case, the slow voters are silent only because they are storing the new term. Wrong guess for the second:
that a slow voter knows that it lags. The leader sends a silent peer no entries, so its disk is idle. Each chosen rule
has a test that fails without it. Making probes write to the disk would avoid the needless transfers that remain, and
was not tried.

The first case's test expected the first elected leader to stay, and failed for seeds 134 and 202 of 500, also without
the search. A model that wrote neither traced both. A slow voter holds its messages until its term is durable, so one
sync releases a vote for one node and a pre-vote for another. The second node starts term 8 within 1 ms of the first
winning term 7, and deposes it. Raft permits that, and a leader of term 10 followed within 1.2 s, so the test was wrong.
`SlowMajority.keeps_the_first_leader_that_all_voters_follow` starts its 5 s once every voter has heard the winner. It
passes 4,000 seeds, and fails 16 of its 30 without the rule of the first commit. A third model accepted it by
reading, and noted that it does not bound the terms before all voters agree.

With both rules, 1,000 seeds each of `RandomFaults` on 3, 4 and 5 voters pass, as do 10,000 of the simulator on 5.

## Log files

Time in ms from appending an entry until it is durable, at 60 entries per second for 60 s, with a 20 MB snapshot every
10 s (`append_latency_benchmark`). One run each on ext4, on a 32-core virtual machine that was compiling at the same
time, with the benchmark at the lowest priority. The rows therefore overstate the tail, and the load differs between
them. p99.9 rests on four samples.

| Design | Entry | Load average at the end | p50 | p99 | p99.9 | Maximum |
| --- | --- | --- | --- | --- | --- | --- |
| **Overwrite preallocated files** | 100 KB | 19 | 1.9 | 9.1 | 18.6 | 40.8 |
| Append to new files | 100 KB | 38 | 3.0 | 12.2 | 24.1 | 52.0 |
| **Overwrite preallocated files** | 400 KB | 58 | 5.0 | 25.1 | 42.6 | 70.2 |

The study's floor for one 100 KB write and `fdatasync` was 0.8 / 1.3 / 3.6 ms. Overwriting needs no commit of the file
system's journal, which a snapshot write also uses. Covered segments are reused instead of zeroed, so the segment number
salts each checksum. The study's prototype also used `O_DIRECT`. It was not tried here, because it needs aligned writes
and not every file system supports it.

## The leader's bandwidth

The run with 100,000 players collapsed when its event began (full-city.md), and we had inferred that the leader's
500 Mbit/s were the limit. `scripts/limit-logic-egress.sh` confirmed it: the same load keeps up without the cap and
collapses with it. Single runs of 6 to 8 s at load 2.5, with 5 voters, 10 learners and 100 edges on 10 shared cores:

| Variant | Cap | Applied of 386,000 inputs/s | Elections | Seal to edge p50 / p99 | Leader to peers |
| --- | --- | --- | --- | --- | --- |
| Before | None | All | 0 | 40 / 127 ms, and 21 / 48 ms | 1.5 Gbit/s, on paper |
| Before | 500 Mbit/s | None | 1 | 4 ms / 4.8 s | |
| LEB128 sequences alone | 500 Mbit/s | 56,000 | 2 | 3.9 / 7.1 s | Up to 5.1 Gbit/s queued |
| Also relays, and no repeats | 500 Mbit/s | All | 0 | 21 / 67 ms | 251 Mbit/s |

The third row showed a second cause. libraft repeats all unacknowledged entries with every new one once a peer is slow,
so a leader that needed 0.9 Gbit/s queued 5.1. Its heartbeats then waited behind them.

| Change | Own gain |
| --- | --- |
| An input's two sequences as LEB128 | An entry shrinks from 230 to 136 KB. Long sessions add about 10%. |
| Followers relay to learners | The leader sends 4 copies instead of 14. |
| An entry is repeated only after a rejection | A paused follower gets each entry once (`replication_test.cpp`). Not measured alone on real processes. |

Options that we rejected on paper:

- **Compression.** What remains of an input is a random 8-byte id and its payload, so LZ4 or zstd could gain little, and
  would add time to every commit.
- **Learners that subscribe to a follower.** They would leave libraft's progress tracking, which promotion and the rejoin
  gate's copies rely on. A relayed request is just a delayed request of the leader, so safety needs no new argument.
- **Relaying only committed entries.** That adds the transmission to the commit latency instead of overlapping them. The
  price of overlapping is that a commit notice can overtake its entry, so a node now remembers the notice.

Routes drift when learners stall: with 15 nodes on 10 cores, one follower served up to four learners and another none.

## Failover times and relaying in version 0.2.0

A follower starts an election 130 ms after it last heard the leader, plus 15 ms for each voter ahead of it. The round trip
between voters must therefore stay well below 100 ms. A leader transfers leadership if its disk has completed nothing for
200 ms (up to 4 s on a slow disk), or if commits take over 150 ms and a follower reaches a faster majority.

Simulated time in ms until every other node applies new entries, with five voters, one learner, 0.5 to 5 ms one-way delay
and 1 to 12 ms per sync: `TWINRENDER_SEED_COUNT=5000 build/release/bin/consensus_test --gtest_filter='*Failover*'`.

| Fault | p50 | p99 | Maximum |
| --- | --- | --- | --- |
| Leader killed or paused | 192 | 213 | 305 |
| Leader can send but not receive | 317 | 371 | 385 |
| Leadership transfer | 62 | 83 | 99 |
| All nodes rebooted (without the time to read the log) | 226 | 246 | 255 |

With two or more learners, the followers relay the log to them. One copy is 25 Mbit/s for 40,000 players with a crowd of
5,000. A learner that accepts nothing for 100 ms gets another route. The source of a snapshot copy retains up to 1 GiB
of later entries until the copy has been idle for 30 s, so a slow copy finishes.
