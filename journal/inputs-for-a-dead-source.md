# Pending inputs fill the uplink of a client that waits for room

**Found by** an independent tester (a model), after [the limit on updates](updates-for-a-dead-source.md). 0.5.0 has it too.

**Symptom.** A player sent 5 inputs of 32 bytes per second during 12 s beside a full neighbor. Once there was room, its recovery took up to 3.5 s
at 200 to 250 kbit/s, and did not end at 160 kbit/s with a queue of 2 s.

**Likely cause.** Each of the 10 updates per second for a lost source carries pending inputs, and an `InputRange` follows it.

**Open.** No fix was tried. Sending no inputs to a lost source would also withhold them from a live one whose downlink is out.
`KnownIssue.recovery_on_an_uplink_of_160_kbit_per_s_takes_under_2_s_with_pending_inputs` shows it.
