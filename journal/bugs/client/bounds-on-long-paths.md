# The bounds for a position jump, a tunnel and an address change

**Found by** independent model testers of the client library and of request histories.

| Symptom | Cause | Result |
| --- | --- | --- |
| A jump to identical fixes was followed after 15 s, where the manual says 8 s | A repeated fix had its own limit | Fixed: 8 s |
| After a tunnel of 7 s, frames resumed after 800 to 920 ms at a round trip of 160 ms | The client waited a further round trip for an instance whose lease had ended | Shorter: silence beyond the default lease fails the source at the first reply |
| An address change missed 9 to 15 refreshes at a round trip of 80 ms | The edge streams to the old address until its challenge returns | Open |

Neither of the last two bounds can hold on every supported path. A new instance needs three round trips: the probe, the attach and the first request.
Frames go to the old address for at least one round trip, which exceeds 4 ticks from 67 ms on. Streaming to an unvalidated address would save the
second one, but lets any player aim a stream at a third party, so it was not built.

**Tests.** `PositionFixTest.follows_an_impossible_or_repeated_fix_that_lasts` and `FailureDetectorTest.silence_beyond_the_lease_fails_at_the_first_witness`.
`radios.KnownIssue.long_path` has the two open bounds. For a time they had only tests of the bounds in round trips, while the manual kept its guarantees.
The test that ignores a repeated wild fix contradicted the manual with its 10 s, and now uses 8 s.

**Cost.** A wild fix that a receiver repeats for 8 to 15 s now causes a handover. An instance that outlives 6 s of silence, as with a longer
lease, gets a competing recovery request.
