# Pending inputs fill the uplink of a client that waits for room

**Found by** an independent tester (a model), after [the limit on updates](updates-for-a-dead-source.md). 0.5.0 has it too.

**Symptom.** A player sent 5 inputs of 32 bytes per second during 12 s beside a full neighbor. Once there was room, its recovery took up to 3.5 s
at 200 to 250 kbit/s, and did not end at 160 kbit/s with a queue of 2 s.

**Cause.** Each of the 10 updates per second for a lost source carried a datagram of pending inputs, an `InputRange` followed it, and each new input
sent a full batch. The replacement got 60 such updates per second.

**Fix.** For a silent source, the update and the range each repeat at most 130 bytes, which is one input of the largest size. New inputs follow the next
update once, in full, since only the downlink may be out. A replacement has the same limit until its first frame.

| Longest simulated gap after a wait of 12 s with 5 inputs of 128 bytes per second, in s | 96 kbit/s | 128 | 160 | 250 |
| --- | --- | --- | --- | --- |
| Before | Over 10 | Over 10 | Over 10 | 2.1 |
| A limit only while the source gets 10 updates per second | 4.9 | 2.8 | 0.6 | 0.5 |
| Also after a probe's reply, and for the replacement (kept) | 1.3 | 0.6 | 0.6 | 0.5 |

Each cell is the worse of one run with a queue of 10 packets and one with 100.

**Not kept.** The same limit for a working source behind a queue. On an uplink of up to 250 kbit/s with a deep queue, a backlog of 8 kB outlasts the recovery by over 10 s
while frames flow, and the limit shortened that in most runs. But it would slow the repair of every lost input after any congestion.

**Cost.** An input for a silent source leaves up to 100 ms later. If one is lost while the downlink is out, it and its successors wait for the repeats' cycle, which
takes 0.1 s per 130 pending bytes only if the inputs stop. While over 1.3 kB are added per second, the cycle does not restart until the outage ends.
After an outage, the inputs beyond the first 130 bytes can be repeated one round trip later.

**Tests.** `PendingInputs.*`. The two recoveries were seen to fail without the fix. `.reach_a_source_whose_downlink_is_out` failed on a first version, which took an input for sent
although its batch had no room for it.
`.known_issue_are_acknowledged_*` shows the backlog after a recovery, which lasts over 12 s at 128 kbit/s, 5.4 s at 160, 4.2 s at 200 and 1.9 s at 250.

**Open.** An independent tester (a model) found that cost: in a downlink outage of 10 s with 5% uplink loss and 20 inputs of 100 bytes per second, inputs applied up to 8 s late,
against 1.5 to 2.5 s before the fix. None was lost. `PendingInputs.known_issue_apply_within_3_s_in_a_downlink_outage_with_uplink_loss` shows 5.2 s.
