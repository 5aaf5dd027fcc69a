# An overflow that hit a minority of the sessions went unnoticed

**Found by** a simulated test whose seed had passed by chance. Another change shifted its random numbers.

**Symptom.** After a dip of a shared path with a queue of 50 ms, repairs kept the load at up to five times the need for 17 s, in 5 of 48 seeds.

**Cause.** Each session's frames keep their phase within the tick, so the full queue dropped those of the same four or five of twelve sessions, which lost 50 to 90%.
The median loss was 0, so the edge ignored their reports.

**A fix that was undone.** A loss of a third or more also counted as shared if over a quarter of the sessions had it, and none of 48 seeds flooded. Its tester then put 12 of 40 players behind a bottleneck of their own,
on real processes. Each cut of the estimate left them lossy, so the 28 others fell to 26 to 55% of their frames, against 99.9% before. A fix must withhold only the repairs of the lossy sessions, and set no limit for the edge.

**The real cause.** A trace of the clients showed that the sessions with a loss of "0" lost datagrams too, and sent three to five times their traffic. During the dip each had taken the shared queue
for its own. For 12 s after that, a client reports no loss and does not test for tail losses, since the capacity that its pairs show is meant to bound it. That was the whole path's, so it left
room for 20 spare shards per frame. The flood renewed that evidence, and the full queue's constant delay counted as a longer path.

**Fix.** On a link with a recent queue, a loss behind a standing delay of over a tick is an overflow. The session discards its loss statistics and asks for no repairs for 0.5 s. The delay is measured against the least
of the last 10 to 20 s. Each client decides for itself, so no player limits another. With seeds 1 to 48, the load 15 s after the dip is 0.94 to 1.58 times the usual one, against up to 3.2, on a path that carries 1.8. One seed exceeds 1.5, against three.
The median rose from 1.09 to 1.12.

**Cost.** A lossy radio that has had a queue in the last 12 s, and whose route becomes longer by over a tick, gets few repairs for up to 20 s. Released clients still flood such a path.

**Tests.** `DippingPath` has its first assertion again. `SeededDippingPath` and `LossyLinkEstimatorTest` are new.

**Open.** Repairs can return and fill the queue again, which is the likely cause of that 1.58. A longer pause than 0.5 s was not tried. With one of those seeds, the load is 1.85 times the usual one in the first 2 s behind the bottleneck, before any dip. That is not traced (`DippingPath.known_issue_*`).
