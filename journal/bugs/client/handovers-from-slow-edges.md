# Open: handovers from a slow edge

**Found by** the models that tested slow servers and faults.

**Symptom.** Evacuations from an edge that stalls for 60 of every 100 ms freeze. A `LimitedServer.known_issue_*` test shows it.

**Cause.** The source's own gaps exceed the slack before the twin can match.

**Not fixed.** An earlier switch would bypass the gate, and was not tried.
