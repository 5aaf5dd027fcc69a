# Two seeds that fail on three voters

**Found by** developers (models), in about 6,600 new seeds. Both fail with 0.5.1 too.

- 15501306: an input created 0.3 s after a restore is never acknowledged. The client's session ends with `session_rolled_back`, so the checker may be wrong.
- 15000434: a player has no frame for 3.3 s, which is 0.7 s beyond its limit.

**Cause.** The same in both, from the logs of 25d9a97. A voter resumed from a pause of over 2.5 s while the leader was unreachable and two edges had restarted.
Its gate awaited the reports of the former edge processes, so nobody led until the third voter returned. The checker was right.

**Result.** [No gate awaits an edge any more](../../quorums.md). Four voters continue, and three wait for the third, which now counts as an outage.
`InactiveVoter.*` scripts both cases, since a seed changes with every change of timing.
