# A slow decoder destruction froze a healthy source, and made recoveries repeat

**Found by** an independent tester (a model), with a `twinrender_decoder` whose `destroy` takes 1 or 2 s.

**Symptom.** A second handover froze the source for 0.55 s. A recovery right after a switch took 2.9 s, or never completed.
With a `create` of 600 ms, joins and recoveries took over 2.5 s.

**Cause.** A creation waited for the destructions on the only video thread. The attempt timed out meanwhile, but its decoder was still
created, and that one's destruction blocked the next attempt.

**Fix.** No handover starts while two decoders exist (`StreamCodec::can_create_decoder`), and an attempt's deadline moves while its decoder is created.
A third decoder was rejected: the released header speaks of two, and a failed `create` ends the handle.

At first, recoveries waited too, so a `destroy` of over 1.8 s still broke their limit. A replacement now borrows the failed source's
decoder. It starts with a keyframe of a later tick, which the decoder cannot tell from a gap in one stream. A source that returns
gets its decoder back in the same way.

**Tests.** `SlowDecoderLimit.a_recovery_does_not_wait_for_a_destruction`, `a_join_and_a_recovery_await_a_slow_creation`,
`DecodeQueueTest.a_shared_decoder_changes_streams_only_at_a_later_keyframe` and `CApiClusterTest.frames_continue_while_a_decoder_is_destroyed`.

**Cost.** A source that returns after its replacement's first decode needs a keyframe, which takes one more round trip.
