# A slow first frame kept every player from joining or recovering

**Found by** an independent model's test of clients.

**Symptom.** With two edges whose renderers took 400 ms for a session's first frame, nobody got a frame. A single edge served in 478 ms.

**Cause.** A client left a renderer that was 250 ms late for any server with a ready one, and that server's first frame was as slow.

**Fix.** Each first frame that a search has given up quadruples its wait for the next: 250 ms, 1 s, 4 s.

**Test.** `LoadDelayTest.a_first_frame_that_is_slow_on_every_edge_*`.

**Cost.** A second hung renderer in one search costs 1 s instead of 250 ms. A game with slow first frames still spends one needless attempt per search, since edges do not measure them.
