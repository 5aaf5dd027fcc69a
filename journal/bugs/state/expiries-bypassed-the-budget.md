# Closes by expiry bypassed the entry budget

**Found by** the developer of the budget (a model), by reading.

**Symptom.** When 40,000 sessions expire together, each entry calls `close_session` 625 times, which takes 1.25 s at 2 ms.

**Cause.** The state closed every expired session of a slice at once.

**Fix.** From format 9 on, an entry closes four, and marks the others as closing. The leader closes those within its budget, like revoked sessions, and submits at most 1,024 per seal.

**Test.** `MassExpiry.*`.
