# A twin on a crashed edge kept an abandoned session open

**Found by** an independent model's test of request histories.

**Symptom.** A handover's destination crashed, and the player later vanished without a close. The session closed after 712 s instead of 120 s.

**Cause.** Nobody detached the cancelled twin, and the log renews every session that has an instance on a disconnected edge.

**Fix.** The edge that receives the client's report of a cancelled or unanswered attempt detaches that epoch, with the repeats that a dead source's detach has.
That needs no new log format and works with released clients. A rule in the state could act only once the edge's lease has run out, by when the source may be gone too.

**Tests.** `SessionTimeout.*`.

**Cost.** Three more commands per cancelled attempt. A player who vanishes before the cancellation still looks like one whose edge is cut off.
