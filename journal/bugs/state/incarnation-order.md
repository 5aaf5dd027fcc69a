# A replaced handle ended its successor

**Found by** an independent model tester of the client library.

**Symptom.** A handle opened the session and was suspended before its first frame. A second one resumed the session. When the first woke, it
took the session back, and the second ended with `session_replaced`.

**Cause.** Until its first frame, a handle replaced whichever incarnation it met. Random ids did not tell which was the later one.

**Fix.** An incarnation id starts with the tick of its first attach request. A handle that meets a later one ends with `session_replaced`. An id from
beyond the current tick belongs to an earlier release or to a clock that was set back, and counts as earlier.

The handle's creation would order more cases, but its tick is unknown if the logic tier restarted since. So a handle that is suspended before
its first request still counts as the later one.

**Test.** `Resumption.a_handle_that_was_replaced_before_its_first_frame_does_not_end_its_successor`.

**Cost.** An id has 27 random bits instead of 64, which matter only between two handles of one session and one tick.
