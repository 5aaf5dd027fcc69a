# A handle that had never displayed a frame held a drain

**Found by** an independent model's test of that area.

**Symptom.** An application connected and did not call `get_frame`. Its edge's drain lasted until the deadline.

**Cause.** A join ends with the first displayed frame. Until then the client has no source, and it read `should_leave` only from a source.

**Fix.** Such a join moves to another server as soon as one has room. Nothing has been displayed, so it needs no gate.

**Test.** `Drain.moves_a_handle_that_has_never_displayed_a_frame`.

**Open.** A paused handle with the stateless `decode_frame` still stays until the deadline. Only `get_frame` may call that decoder, so the gate has no frames.
