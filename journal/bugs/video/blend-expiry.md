# A paused blend never expired

**Found by** a reviewer (a model), from the code.

**Symptom.** The manual limits a blend to 40 ticks. In the simulator, its first and last frames were 56 ticks apart with a gap of 0.5 s, 146 with a gap
of 2 s, and 61 on a display of 10 Hz. The offsets of an old scene were thus added to an unrelated one.

**Cause.** [A blend advanced by at most two ticks per frame](lossy-blend-flicker.md), with no bound on the total.

**Fix.** A blend expires 40 ticks after the switch. If two ticks per frame would not finish it by then, the rest is spread evenly over
the remaining refreshes. A gap of 300 ms still causes no flicker.

**Test.** `H264Stream.a_blend_ends_within_40_ticks_despite_a_gap_or_a_slow_display`.

**Cost.** A gap that covers most of the 40 ticks leaves too few frames for an invisible decay, so that handover, which has frozen already,
can also report a flicker above 1.
