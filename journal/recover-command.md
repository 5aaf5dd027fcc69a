# Continuing without a quorum: the `recover` command

## Problem

A cold copy that an operator has put back equals a rollback of those disks, and needs the opposite response: the older log must win.
Version 0.5.2 guessed the intent from term starts, birth times of files and edges' reports, and a single voter took `--accept-data-loss`.
Each fix of that inference left or created a known issue:

- A removed voter or a learner with its later directory silently undid a restore.
- Two former voters outvoted a restored single voter, and continued the abandoned world.
- One old disk beside one moved directory looked like a restore, and stopped play.
- The old machine of a moved single voter made the learner exit.
- A drill had the live cluster's id, so the live cluster accepted its backups.

No procedure existed for voters that never return. Starting them with empty directories worked, and said nothing of a loss.

## Options

| Option | Verdict |
| --- | --- |
| More inference | Rejected. The two situations have identical disks. |
| A flag on `logic`, like etcd's `--force-new-cluster` | Rejected. One node cannot compare the logs, and a flag left in a unit acts at every start. |
| Recover from one directory, like `etcdutl snapshot restore` | Rejected. With six voters, an arbitrary one lacks the last commit in up to a third of the cases. |
| Admin requests to running nodes | Rejected. Logs may grow between the comparison and the fence, and a node that refuses its directory has no admin server. |
| **Stopped nodes; remote ones run `recover --serve`** | Chosen. The same code handles every directory, and only summaries cross the network. |
| A separate incarnation number beside `cluster_id` | Rejected. Peers, edges, backups and clients already carry and compare `cluster_id`. A number would also repeat when one cold copy is recovered twice. |
| Restart as a single voter, then grow | Rejected. A later rollback of that node would be a quorum by itself. The founding entry lists all members. |

## Design

**Selection.** `select_log` takes the log with the latest term, and then the longest. Two logs that diverge within that term come from a
rolled-back leader, so it takes the branch that may have committed: its holders, its leader and the voters without an intact log are a quorum.
If both may have, it announces a loss. If commits conflict, the operator must choose.

**Verdict.** Nothing is lost if the voters without an intact log are no quorum, in the committed and in the latest membership. Every commit then has an
intact holder. Each further survivor tolerates one undetected rollback, so four of six tolerate one.

**Order of writes.** All survivors are fenced first; otherwise three of them and a returning voter would be a quorum of the former cluster.
The holder then appends the founding entry and a barrier whose record marks it committed, since an uncommitted change would need the former voters.
Replacing its `incarnation` file is the commit point. That file maps the ids in the older segments, so no snapshot is rewritten. The others move their files
aside at their next start, the fence last. An old log of a higher term can therefore never meet the new id.

**Edges and clients.** Applying the founding entry adds the former id to the world's ancestors and a restore to its history. A running edge is therefore
accepted, and takes the new id. Before, it kept its first id for life, and would have served both clusters in turn.

## Wrong guesses

- The first design let the ordinary gate protect the new cluster. But all voters except the holder copy at once, and three unfinished copies of four
  look like three old disks that agree. Each node now stores the founding term with the id, and no gate opens below it.
- After an interruption just behind the commit point, a second run saw two cluster ids and refused. A fenced log whose successor is present now counts as an empty member of it.
- Requiring `recover` whenever a quorum starts on copied directories was considered and dropped. A full stop that moves all directories looks the same, and earlier releases allowed it.
  Omitting the command therefore still works, and any later log then wins.
- `cluster_id` stays optional until the first recovery. Before it there is no other incarnation to refuse, and released configurations keep working.

## Measurements

Six voters and eight C API clients ran on one busy machine. Two voters paused for 1.5 s, then all were killed, and the leader and one current follower never returned.
In four runs, two of which also killed the edges, `recover` took 0.4 s and acknowledgements resumed 0.8 to 0.9 s after the nodes' start. No client ended, and
the frames held every acknowledged input. A directory with a snapshot of 4.35 GB takes 7 s, since it is read once.

## Limits

An absent voter cannot be fenced. If the absent ones are a quorum and start with their former configuration, they serve any edge that has not yet
reached the new cluster. The plan names them. Disk images of all survivors look intact, so the verdict states its assumption.

## Tests

`LogSelection.*`, `Recover.*`, `LosslessRecovery.*`, `ColdCopy.*` and `LaterMembers.*` run in virtual time, and `tests/operations/recover_test.py` and
`single_voter_test.py` on real processes.
