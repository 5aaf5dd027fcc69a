# Outages of an edge's network lowered its capacity for over 40 s

**Found by** an independent model's test of that area, with a gateway that answers no ARP request, five times for 2.5 s.

**Symptom.** The capacity stayed at 114 to 168 instead of 1,000 for 40 s, in one of two runs.

**Cause.** An unresolved neighbor's queue stands in the socket, and the kernel silently drops its oldest datagrams. The edge took all that it sent for delivered, and so measured a limit of one to three times its
load, which that load cannot disprove. The outages counted as one limit that had lasted 37 s, so it held for as long.

**A fix that was undone.** A standing queue measured nothing while no client has confirmed a frame for 300 ms, and the estimate returned to its state before that saturation. Its tester showed that a link with 10 to 20% of the needed
rate confirms no frame either: with 20 waiting joins, the edge admitted 1,178 further instances in 23 s. Counting the clients' reports of delays and sizes as confirmations still left 178, behind a queue of 200 ms.
An overload is worse than a low capacity. A fix needs an echo of any datagram, which updates do not have.

**Wrong guess.** That the outage measures a rate of 0, and the queue's end a high one. A trace showed otherwise. The rule built on it, that a fourfold rate starts a new limit, also made a policed path flood.

**Test.** `EgressBudget.known_issue_repeated_outages_behind_a_standing_queue_leave_no_limit`.
