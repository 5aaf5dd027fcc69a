# A handover kept waiting for its load after its source had died

**Found by** an independent model's test of handovers.

**Symptom.** With renderers that load in 5 s, a source's crash left the players whose twins waited for a load without frames for 4.4 s.
The destination had ready renderers in its reserve for recoveries.

**Cause.** The pool kept a request in the queue of the kind with which it was admitted, whatever its stream's role had become.

**Fix.** The pool moves a waiting handover to the recoveries' queue once its client declares it a replacement. A client also declared that
after two missing frames, to skip the warm-up, so each radio blackout would have emptied the reserve. While its renderer loads, a twin now
takes that role only once its source has failed.

**Tests.** `WaitingHandoverTest.*`.

**Cost.** A source's pause that starts a hedge, or a blackout at a client of 0.6.0, lets a waiting handover take a renderer of the reserve.
The next loads refill the reserve first.
