# Independent review of consensus and the replicated state

A model that had written none of the code read commits b3acf5f, 158530c and 3e75926, and every change since release
ff23b87 to `src/logic`, `src/edge/replica`, the site registrar, `src/runtime` and `packaging`, up to commit 6f7e7c6. For each
suspicion it built the message order as a test. It checked its assumptions about libraft against stored copies of the
upstream source, whose commits are near 0.22.1 but not that tag, and by the tests, which link 0.22.1.

## Faults

Each has a test that fails without its fix.

| | Origin | Fault | Fix |
| --- | --- | --- | --- |
| 1 | b3acf5f, released | **Lost committed entries.** A provisional voter's match index was capped just below its promotion, so it still counted for earlier uncommitted entries. With two voters, the leader and the new voter committed entries that the follower lacked, and the leader's disk was then lost. | The cap is the commit index, from the first request to promote. The promotion waits until the match index is within it, since libraft cannot lower one. |
| 2 | b3acf5f, released | **Two leaders in one term, and a fork.** A provisional voter's vote counted. It re-elected the leader in a term that the follower never saw. After the leader lost its disk, the same term had a second leader, and the new voter applied an entry of the first. | Its votes are ignored. That costs no availability, since the winner could not commit with it. |
| 3 | Released | **An old or foreign disk got through.** A log with one voter led alone after 100 ms of silence, although the configuration listed other voters. | Such a log waits for every seed voter, unless it is intact. A cluster that shrinks to one voter must now update its configuration before a reboot. |
| 4 | Migration | **A learner deleted a foreign directory** of format version 1 if its own id was no voter there. That may be a single voter's only copy. | It deletes only a log that lists it as a learner at its address. |
| 5 | Rules rollout | **The city stopped.** The leader activated the minimum of the members' newest versions. After a withdrawn version 2, builds with {1, 2} and {1, 3} activated 2, and the majority halted. | All members must report the same version. The rollout's author wrote this fix. |

Reading found 2 to 5. Fault 1 was missed by reading and found by the random test, once half of an even number of voters
could roll back and partitions were aimed at promotions. The existing test rolled back only one of four, and so never
reached the case for which the promotion rule exists.

| `RandomFaultsOfEvenVoters` | Seeds | Failed |
| --- | --- | --- |
| 2 voters, without fix 1 | 5,000 | 5, all safety violations |
| 2 voters | 5,000 | 0 |
| 4 voters | 5,000 | 1 (seed 3638), see below |
| The existing random test on 3, 4 and 5 voters | 3,000 each | 0 |

In seed 3638 the founder lost its disk before any peer had adopted its cluster id, drew another, and later returned to a
copy of the first disk. The node refuses that directory, which is right, and the test counts any refusal as a failure.

Rejected for fault 1, without a trial: suspending new entries until all have committed, which pauses the ticks, and
clamping the commit index outside libraft, which would then refuse to truncate entries that it believes committed.

## Open

- An incarnation number starts again when a session id is reopened after its tombstone. A delayed input of the first
  process was applied as the second's in a test of the state machine. It needs an edge that is cut off for over 60 s, and
  an input with exactly the next sequence. By reading, restoring copies of the data directories reuses numbers too.
- By reading: a single voter with an empty disk no longer copies the log from a learner, as the release did. It waits, or
  with `--bootstrap` founds another cluster. The learner's directory stays unchanged.
- By reading: while no state hash can be committed, as in a tie with one voter down, no snapshot finishes and the log grows
  in memory without a bound.
- With two voters, one foreign directory is no majority, so its node waits in the gate and is not refused.

## Found sound, by reading

| Subject | Why |
| --- | --- |
| Intact-disk record | It is stored before held votes leave and before libraft learns of a durable entry. A disk that covers its term and last position meets the gate's own condition, so the write counter is a second line of defence. A mismatch erases it first. A run that cannot see the record leaves it stale, which `docs/storage.md` lists. |
| Passing with an intact majority | Such a node is an ordinary Raft node. It copies only a more up-to-date log, which holds all its committed entries, also if the source is an old disk. |
| The packaged unit | `PrivateDevices` and `ProtectSystem` leave `/dev/shm` writable, and `ProtectProc` leaves the boot id readable. It was not run under systemd. |
| Cluster id | A reply with an id waits until the id is durable. A founder's new start discards the replies of its previous one. A foreign message reaches neither Raft, the clock nor the state hashes. |
| Transfers: 158530c, 3e75926 and the blocked disk | They only start elections. The request needs a match index equal to the last index, which a provisional voter never has. A retry returns to the pre-vote, in which libraft ignores late real votes. |
| Snapshot copies | A chunk continues only the same snapshot of the same source, and the checksum covers the result. Retention has bounds in size and time. |
| Commit index in entry records | libraft limits a follower's commit index to the request's last entry, so a stale suffix is never recorded as committed. |
| Halt | A halted node neither votes nor acknowledges, finishes no snapshot, and answers gates as a recovering node. |
| A single voter's missing files | The log queue syncs a segment before it opens the next, so a header never names an entry that a crash can lose. |
| State hashes | Only voters count, a snapshot waits for a later match, and a replay checks every hash after its snapshot. |
| Incarnations | A client sends no input until it knows that its session is open, and never resumes afterwards. A delayed resume names an incarnation that has ended. |
| `restore`, clock floor, site leases, entry migration | Each is a function of the log. A delayed part cannot restore twice, and a lagging edge cannot raise the floor. |

## Tests that changed since the release

| Replaced fault test | Verdict |
| --- | --- |
| Busiest site | As strict in its promises, with exactly enough room, but with 60 players in virtual time. The oversubscribed case is not in the suite. |
| Tap backlog | **Still loose**: the bound ignored the limiter's burst of 64 inputs, and left 0.73 s of slack inside the backlog. It now includes the burst. |
| One player | The short route is back, and each fault must fire. **Looser** in one way: six runs with one fault each never test consecutive faults. |
| `run` with overlapping faults | Stricter: status 0 and every promise, inputs included. The warm-up excludes only the freeze promise, which the old test ignored too, and a simulated twin checks it. |
| IPv4 and IPv6 | Skips without IPv6, and no longer passes. |

| Other test | Change |
| --- | --- |
| `IndependentLoss`, pose age of at most 50 ms | **Loosened**: it runs with a pose tracker and a frame request 50 µs before the refresh, not 2 ms. |
| `BurstLoss`, `Jitter`, `Display.early_frame_requests`, `UpdateFlood` | **Loosened**: the pose age and guards are judged with a pose tracker, and the two new guards may fail. |
| Three `PathDelay` tests, `Clocks.drift` | Equal to before, since they judge the old freeze window. They accept a violation of the freeze promise as it is now defined. |
| `RandomFaults` of consensus | Five more kinds of fault make each old one a quarter rarer, and two thirds of the seeds keep intact-disk records, so the full gate gets fewer runs. The planted rollback shows in 3 to 5 of 30 seeds. |
| Build comparison of frames | It no longer compiles the codecs, and ignores unresolved symbols. |
| `PlantedBugs.disable_their_checks`, `VoterFaultEnd` | Removed with their subjects. The simulator still has to detect each planted bug. |
| Admission, link shaping, acknowledged inputs | Moved to new files. Admission was rewritten for the new estimator, and was compared only in part. |
