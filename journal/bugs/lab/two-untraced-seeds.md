# Two seeds that fail on three voters

**Found by** developers (models), in about 6,600 new seeds. Both fail with 0.5.1 too.

- 15501306: an input created 0.3 s after a restore is never acknowledged. The client's session ends with `session_rolled_back`, so the checker may be wrong.
- 15000434: a player has no frame for 3.3 s, which is 0.7 s beyond its limit.

**Open.** Neither cause was traced, and no fix was tried. `SeedKnownIssue.*` shows both.
