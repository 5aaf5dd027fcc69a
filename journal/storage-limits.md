# Review of the documented limits of storage, consensus and upgrades

**Problem.** Two ways to lose data had stood in the manual as limits. A limit that describes a wrong result, lost data or a leak is
a fault, unless it needs more simultaneous failures than the cluster tolerates. Each was reread by that rule.

| Documented limit | Verdict |
| --- | --- |
| A record does not see its node run on another machine or as another user | Fault, [fixed](intact-disk-record.md#stale-records) |
| Foreign data goes unnoticed if all voters have format version 1 | Fault, [fixed](cluster-identity.md#logs-without-an-id), for a foreign learner too |
| An intact single voter waits only 100 ms for the configured voters | Fault with a stale record, fixed: it needs a majority of them |
| A single voter's directory waits only 100 ms for the configured learners | Fault, fixed. One machine restored from before the cluster grew, configuration included, led alone and forked the log. Without a record it now waits 500 ms and asks any leader that contacts it. A fork also needs a partition or a cluster without a leader, or a memory snapshot from that time. |
| Undocumented: one directory from before the restore of a cold copy | Fault, fixed. It replaced the restored history on every voter. Its node now exits if an intact majority lacks its commits, and an intact majority copies only from intact disks. If the other voters reboot at the same time, nothing tells it from the only current disk: three failures. |
| Foreign data goes unnoticed if the other voters are empty | Three bad disks of three |
| More than one of three disks, or two of five, are old, empty or corrupt | Beyond the tolerance by definition: no copy of the commit remains (`DiskLossKnownIssue`) |
| A single voter cannot detect an old disk or a corrupt last record; `--bootstrap` on its empty disk founds a new cluster | A single voter tolerates no failure |
| A late learner, or a log whose identity is corrupt everywhere, is replaced by a copy | No loss: the voters hold the log |
| One dead voter and one rebooted stop commits; a voter that is gone must be started empty | Costs time only, and `status` names the voter |
| A new voter among an even number counts only after its promotion commits | Costs time only |
| Every reachable majority includes a stalled disk; a round trip near 100 ms; a leader that stalls | Costs time only |
| A majority of the voters diverge from each other | They halt. Costs time only. |
| The upgrade needs a full stop, and the earlier release cannot open the data afterwards | A refusal, with an upgrade step that copies the directories |
| New: a memory snapshot whose monotonic clock is advanced too | No process can observe it |
| New: two stale records of five confirm each other beside a third voter that was down throughout | Four failures at once. The three hold exactly the state of three killed processes. |

## Second review

Five cases could still lose commits. Each needs two failures or more, but three had a rule that costs only time. A test reproduced each
of those three first.

| Case | Result |
| --- | --- |
| A reverted leader restarts before it hears a voter, with the longest log | Closed. A node on an unconfirmed disk whose own log is the best now compares its uncommitted data with an intact peer's. That costs one round trip. |
| A single voter's old directory and configuration, in a partition | Closed if that configuration names another node: it awaits all of them. A single voter that reboots beside a dead learner now stays down until the learner returns or leaves the configuration. Without any other node, it equals a real single voter. |
| A directory from before a cold restore, while another voter reboots | Narrowed. The first review counted three failures, but one reboot sufficed. When all voters start on unconfirmed disks, as after a restore, they skip 1,024 terms, so the abandoned log no longer ranks first. It still does if its own history skipped terms. |
| A memory snapshot with an advanced monotonic clock | Remains. It equals a pause or an intact restart, so the only stricter rule is the full gate after each of those. Beside a dead voter, that stops the city. |
| Two stale records of five | Remains, for the same reason. |

Rejected for the cold restore, by reasoning:

- Exit whenever any majority lacks the commits. One old disk beside a lagging voter looks the same, and the only current disk would exit.
- Take the term from the wall clock. That orders every restore, but the clock epoch in each frame contains the term, and grows by 4 bytes.
- Store every voter's generations on every disk. That is exact, but is one more stored format with its own crash windows.

## Format versions

A field had been appended to a peer message under an unchanged version, and two incompatible builds both reported 0.1.0.
Golden encodings of sample messages miss every alternative that the sample omits, and a hash of the source changes with each
comment. `formats_test` therefore hashes a description of the encoded types, and pins it for each version. It does not see a
changed meaning, or two swapped fields of one type. The fixtures of earlier releases cover those for stored data.
