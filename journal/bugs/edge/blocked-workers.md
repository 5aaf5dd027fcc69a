# A blocked worker got every arrival

**Found by** an independent model, which blocked one `render()` call on an edge with four workers.

**Symptom.** Recoveries and joins were admitted and cancelled as `twin_silent` without end, while the edge reported no condition.

**Cause.** An instance starts on the worker with the most room, and a blocked worker loses its sessions and measures no load.

**Fix.** Each worker counts its entries into and returns from the game's code. A worker that three consecutive samples find in one call has no
capacity until it returns, and the edge raises `workers_blocked`. A heartbeat would not do, since idle workers sleep for up to 1 s.

**Test.** `SiteAdmission.places_no_instance_on_a_worker_that_is_blocked_in_the_game`.

**Limits.** Worker 0 also answers handshakes, so a block there silences the whole edge, whose players then recover elsewhere.
