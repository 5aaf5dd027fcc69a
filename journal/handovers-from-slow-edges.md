# Open: handovers from a slow or draining edge

**Found by** the models that tested slow servers and faults.

**Symptom.** Evacuations from an edge that stalls for 60 of every 100 ms freeze. After three failed handovers, a player stays on a draining edge for up to 30 s more.
Each has a `LimitedServer.known_issue_*` test.

**Cause.** The source's own gaps exceed the slack before the twin can match. The limit of three attempts in 30 s, which prevents [thrashing](thrashing.md), also counts
the failures of a drain.

**Not fixed.** An earlier switch would bypass the gate, and exempting drains would break the limit on attempts. Neither was tried.
