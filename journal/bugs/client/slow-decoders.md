# Handovers failed or froze with a device's decoder

**Found by** a model tester in an earlier round, with a C client whose decoder callbacks sleep.

**Symptom.** With 9 ms per frame, no handover completed. A `create` of 60 ms or a `destroy` of 30 ms froze each one for 33 to
50 ms, and for `destroy` the event reported 0.

**Cause.** Two streams need 18 ms per tick of the one video thread. It always decoded the source first, so the twin fell behind
without end, and it compared a pair only when no frame waited. No slack covered `create`. `destroy` ran inside `get_frame`, so
the application missed refreshes that the client never saw.

**Fix.** A thread per stream was rejected: the released header promises one thread, and a decoder may rely on that. An overlap
is short, so the slack absorbs its backlog instead.

- The pair comes first, and then the earliest tick of either stream, unless that would make the source's frame late.
- The switch waits while the twin's next frame is about to be late. Without that, 2 of 10 rides with 15 ms per frame froze.
- Near a handover, the slack covers the time of the last stream's first decode, which includes `create`.
- `destroy` runs on another thread, as the header permits. `create` waits for it, so at most two states exist.

**Tests.** `SlowDecoder.hands_over_without_a_freeze`, `SlowDecoderLimit.a_twin_without_decoder_time_does_not_freeze_the_source`
and `CApiClusterTest.frames_continue_while_a_decoder_is_destroyed`.

**Cost.** A `create` of over 13 ms adds the excess to the pose age near a handover. Each `destroy` starts a thread.

**Open.** With 15 ms per frame, the backlog outgrows the slack and handovers are cancelled:
`KnownIssue.handovers_complete_with_a_decoder_that_takes_most_of_a_tick`. A `create` beyond the latency budget still freezes.
