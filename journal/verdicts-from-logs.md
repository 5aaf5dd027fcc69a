# Verdicts across memberships, releases and clusters

**Problem.** The rejoin gate and `recover` conclude from some logs that no other log holds a further commit. Both counted with the quorum of the membership in the best log, as if
that had applied to everything after it. Tests on real processes lost acknowledged inputs in five ways, each with a commit that had needed fewer of those voters.

## The argument

Let M be the voters of the best log. The first commit beyond that log is an entry under M, or the change that ends M. If at least H of M store either, then R logs of M include
`R + H - |M|` holders, and the verdict survives one rollback fewer than that. If a holder is found, its log is the best one, and the argument repeats. So only H matters:

| Who may have committed | H | How the logs show it |
| --- | --- | --- |
| This release | The quorum of M | By default |
| 0.6.0, in a removal | The quorum of M without one voter | The log's format is below 9, and there are two voters or a survivor has a later term |
| Up to 0.5.2 | Half of M, rounded up | The last entry has no hash, and no recovery created the cluster |
| A successor cluster | 0 | The configuration's id, or a fence whose founder is absent |

A log counts toward R only if nothing says that it has forgotten entries, and that knowledge must outlast restarts. The gate omits a silent voter only if `H > 3`, which leaves a holder beside two old disks.

**Not shown by any log:** an old image among exactly enough survivors.

## Options

| Option | Result |
| --- | --- |
| Drop the exception for removals, and nothing else | A voter's death during a removal from four or five stops all commits until it returns. |
| Demote to a learner first, which libraft replicates to | A second entry, and the demoted voter refuses votes just the same. |
| Send the removed voter every entry | Its log can then be the longest, and it cannot campaign. |
| **Send it what the new quorum has stored** | Chosen. A remaining voter can always win, and a death in the removal costs one more round trip instead of an election. |
| Await a quorum of the configured voters after a promotion | It also stops a restart beside a dead voter while the configuration lists a removed one. The rule for four voters covers the case. |
| Commit a fourth voter only on all three | Safe at once, but one death in that moment stops play. The command waits instead. |
| Require `--accept-data-loss` without a spare survivor | The flag would then be routine for one to five voters, and hide the losses that the logs do show. The plan states its assumption instead. |
| Require `recover` whenever a quorum starts on copies | It breaks every move of all directories. Only a later log makes the intent ambiguous. |
| Mark an unfinished copy by a file that is removed afterwards | A removed file may reappear after a power loss, and a quorum of them would demand `recover`. |

**Wrong guess.** We first took a majority for the logs of 0.5.2. That release removed one of four voters with two of the remaining three.
We also first asked whether 0.6.0 had written the survivor's directory. An independent model's test lost 89 to 111 inputs that way, since the rule is the leader's.

## Evidence

| Batch | Seeds | Failures |
| --- | --- | --- |
| Simulator with crashes inside replacements, three to six voters | 150 each from 7100001 | None |
| The same, after the fixes of the pause detection | 150 each from 7200001 | 7200138 with three voters: [no loss, but a wait](bugs/consensus/dead-copy-source-of-three-voters.md). Fixed. |
| `RandomMembership`, three to six voters | 1,000 each from 1001 | None |

A fifth of the simulator's seeds has the new fault. `RandomMembership` also starts from logs of 0.5.2, and continues after each recovery that reports no loss. We undid each fix in turn:

| Undone | Failed seeds of `RandomMembership`, of 240 | Of the simulator, of 200 | The model | Directed tests |
| --- | --- | --- | --- | --- |
| The old quorum in a removal | 9 | 4 | Loses | 2 |
| The removed voter's vote | 0 | Not run | Not modelled | 2 |
| All of four voters in the gate | 10 | 0 | Loses | 2 |
| Logs of 0.5.2 in the gate | 2 | Has no such logs | Loses | 2 |
| Logs of 0.5.2 in `recover` | 0 | Has no such logs | Loses | 1 |
| All voters in the growth to four | 0 | Not run | Loses | 1 |
| Fences and the configured id | 0 | Not run | Not modelled | 4 |
| The stored defect | 0 | Not run | Not modelled | 2 |
| The notice to absent voters | 0 | Not run | Not modelled | 1 |

The model's exhaustive search of recoveries of five voters after an upgrade found no loss in 33,313,198 states; CI samples it. On real processes, a leader of this release removed a voter of 0.6.0
beside a dead voter, also with only such followers. Seeds 9007463 and 9007592 of four voters now pass, because the gate's wait in them counts as an outage. That does not show the first one's late input to be fixed.
One restart of four of five voters timed out at a load average of 190, before slow starts stopped counting as pauses. It is untraced, and seven repetitions passed.

## Further seeds, and the cost

8a4b2bf4 ran 1,125 seeds each of three to five voters and 1,000 of six, from 81V0000 for V voters. Five failed, all in the oracles of `recover`:

- 8130984, 8140030, 8140871 and 8141089 were the simulator's fault. The replay of a memory snapshot drew a new segment key, so the node's later records did not match its disk. They pass since the replay seeds the key.
- In 8160675 a voter loses power 1 ms after it has caught up from an empty disk. By the trace, its directory still counts as empty, so `recover` reports a possible loss. [A later fix](bugs/consensus/caught-up-voter-counted-as-empty.md) covers it.

75fdc12e and 8a4b2bf4 alternated three times on 32 idle cores, with at most 0.02% of stolen time. The loads were the rush hour with 2,000 players for 30 s and seed 71, and `benchmark logic --load 1 --voters 3 --duration 15`.

| Figure | 75fdc12e | 8a4b2bf4 |
| --- | --- | --- |
| Sessions per edge core | 553, 569, 552 | 587, 567, 545 |
| Tap latency, p99 | 94 ms | 94 ms |
| Median commit | 1.26, 1.36, 1.37 ms | 1.36, 1.36, 1.43 ms |
| Cores of the logic benchmark | 1.75, 1.88, 1.87 | 1.86, 1.91, 1.96 |
