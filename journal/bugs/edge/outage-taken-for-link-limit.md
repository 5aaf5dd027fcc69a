# Outages of an edge's network lowered its capacity for over 40 s

**Found by** an independent model's test of that area, with a gateway that answers no ARP request, five times for 2.5 s.

**Symptom.** The capacity stayed at 114 to 168 instead of 1,000 for 40 s, in one of two runs.

**Cause.** An unresolved neighbor's queue stands in the socket, and the kernel silently drops its oldest datagrams. The edge took all that it sent for delivered, and so measured a limit of one to three times its
load, which that load cannot disprove. The outages counted as one limit that had lasted 37 s, so it held for as long.

**Fix.** A standing queue measures nothing while no client has confirmed a frame for 300 ms, and the estimate returns to its state before that saturation.

**Wrong guess.** That the outage measures a rate of 0, and the queue's end a high one. A trace showed otherwise. The rule built on it, that a fourfold rate starts a new limit, also made a policed path flood.

**Test.** `EgressBudget.repeated_outages_behind_a_standing_queue_leave_no_limit`. In one real run at 17% stolen time, the capacity was 888 or more from 10 s after the last outage.

**Open.** Repeated outages of under 300 ms still count as one limit. Joins and recoveries that find no room probe it within 1 s.
