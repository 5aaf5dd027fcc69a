# A session did not learn short recurring blackouts

**Found by** an independent model tester who checked clients' records: up to 13 of 374 blackouts of 25 ms kept costing a refresh.

**Cause.** `GapMeter` disregarded a slightly late resend, since parity is the remedy for a chance loss. A blackout takes the
parity too.

**Fix.** Such a resend counts as a gap if another was late in the 30 s before, the link has lost datagrams, and no late
edge, queue or loss of over 2% explains it. Counting every one was rejected unbuilt: on the
reference link one is late about every ten minutes, and the slack would count against the guard on predicted frames.

| Simulated blackout every 2 s | 15 ms | 20 ms | 25 ms |
| --- | --- | --- | --- |
| Missed refreshes before | 0.073% | 0.21% | 0.037% |
| After | **0.047%** | 0 | 0 |

With 15 ms, 6 of 20 seeds still missed the guard of 0.05%, which the test showed once its own seed did. I first blamed forgetting, but
keeping the gaps for longer changed nothing: a resend was late only every 30 s, and learning took three. Resends delayed by 22 ms
now count too if they recur within 10 s, as they do on the reference link only by chance, at one in six minutes. The 20 seeds then miss 0.006% on
average and at most 0.042%. In 30,000 simulated seconds on the reference link, no frame was predicted.

**Test.** `RadioBlackout.is_learned_even_if_a_resend_almost_bridges_it`.

**Cost.** Such a link now has 48 ms of slack instead of 25.
