# Chance losses gave a handover the whole latency budget

**Found by** `IndependentLoss.freezes_no_handover`, after a change of the message encoding had shifted its random draws.

**Symptom.** At 1 and 2% of independent loss, the pose age's p99 was 52 ms instead of 36 in 7 of 120 seeds of 40 players. In each, one or
two players had 135 ms for 2 to 4 s around a handover. The release had the first of the two causes below as often, but never twice in a tested seed.

**Causes.** Two rules that give a handover all of the slack also fired on independent loss.

| Rule | Why it fired | Fix | Such handovers in 120 seeds |
| --- | --- | --- | --- |
| A loss burst in the overlap, on a link whose losses are too rare to coincide | Any two losses in one tick were a burst, and the loss average starts from 0, so a young session looked clean | The datagrams must be consecutive, and the average is corrected for its start | 12 before, 9 with the correction alone, 6 with both |
| One recent gap, since a host's stalls recur | Two late resends within 30 s count as a short blackout of 27 ms | Such a gap still enters the forecast, but is no stall | 9 before, at most 1 after |

No seed of the 120 exceeds the limit now. Two consecutive losses can still be chance, so a rare seed will.

**Cost.** A handover after only one short blackout keeps the ordinary slack.

**Tests.** `LossBurst.is_unexplained_only_if_it_is_consecutive_and_the_link_was_clean`, and `IndependentLoss.freezes_no_handover` at seeds 7, 9 and 18.

The same shift made the expected failure of `Stability.recovers_from_burst_loss` pass. Its byte ratio is 0.93 to 1.12 over six seeds against a limit
of 1.1, and after a later change none of 20 seeds exceeded it. The test is now an ordinary one, with little margin.
