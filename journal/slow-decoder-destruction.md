# A slow decoder destruction froze a healthy source, and made recoveries repeat

**Found by** an independent tester (a model), with a `twinrender_decoder` whose `destroy` takes 1 or 2 s.

**Symptom.** A second handover froze the source for 0.55 s. A recovery right after a switch took 2.9 s, or never completed.
With a `create` of 600 ms, joins and recoveries took over 2.5 s.

**Cause.** A creation waited for the destructions on the only video thread. The attempt timed out meanwhile, but its decoder was still
created, and that one's destruction blocked the next attempt.

**Fix.** No attempt starts while two decoders exist (`StreamCodec::can_create_decoder`), and an attempt's deadline moves while its decoder is created.
A third decoder was rejected: the released header speaks of two, and a failed `create` ends the handle.

**Tests.** `SlowDecoderLimit.a_recovery_waits_for_only_one_destruction`, `a_join_and_a_recovery_await_a_slow_creation` and
`CApiClusterTest.frames_continue_while_a_decoder_is_destroyed`.

**Cost.** Such a recovery requests its twin only after the destruction, so one of over about 1.8 s exceeds 2 s:
`KnownIssue.a_recovery_during_a_decoder_destruction_of_3_s_takes_at_most_2_s`.
