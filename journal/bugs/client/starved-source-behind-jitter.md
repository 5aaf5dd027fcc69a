# Jitter kept players on an edge without frames

**Found by** the model developer of [the change that caused it](recoveries-on-a-slow-radio.md).

**Symptom.** With a mean jitter of 40 ms, 5 of 11 simulated players stayed for over 9 s on an edge that lost 80% of its shards.

**Cause.** No witness was ever free of a queue, so none confirmed the starvation. Round trips cannot tell jitter from a queue that drains between frames.

**Fix.** After 400 ms of searching, any witness counts, unless the client has tried to replace a starved source in the last 30 s.
Within those 30 s, a site that has shown a queue is no witness, or players on a slow downlink tried twice. Jitter made one attempt of 12 time out after 130 ms, so it
now waits 450 ms. All players leave within 2 s.

**Test.** `TileStream.leaves_an_edge_that_loses_most_shards_on_a_radio_with_a_varying_delay`.

**Cost.** A player on a slow downlink may try one needless recovery in 30 s. If the one attempt on a jittery radio fails, the next waits as long.
