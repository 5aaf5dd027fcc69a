# Verdicts on untraced failures

**Found by** an independent tester (a model) of simulated scenarios, and a model that read this journal for failures without a cause.

## Freezes under `limit_cpu`

54 of 1,295 simulated scenarios with 1, 2 or 4 voters broke the freeze limit, all with `limit_cpu`. We ran 39 new ones, with 3 to 10 riders and only that fault, at 10 to 90%.

| Voters | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Broke the limit | 6 of 8 | 9 of 12 | 9 of 12 | 4 of 7 |

The voter count does not matter. In 27 of the 28, the worst freeze was `edge_late` on the limited edge; the other reported no frozen handover. In 25 that edge was the source, which is
[the open issue of slow edges](bugs/client/handovers-from-slow-edges.md), and in 2 the destination. So few sessions make the quota smaller than 0.25 cores, which is not paced.
No further fix was tried. `LimitedServer.known_issue_a_cpu_limit_of_the_destination_*` and `.known_issue_handovers_from_a_stalling_server_*` show both.

## Earlier runs

These verdicts come from reading. None of the runs was repeated.

| Failure | Verdict |
| --- | --- |
| [27 ungated switches](full-city.md) after a restart of the city's logic tier | Undecided. It was within the guard of 28. Feeds that lag during the drain explained the 591 before it; confirming that needs the city's hosts. |
| [Two reference runs](real-hosts.md) failed at 15% stolen CPU time | Undecidable, since their violations were not kept. A starved repetition broke four promises, with all frames equal. |
| [Six joins refused](tier-restart.md) to the end of a starved run | A lack of capacity, with the tier running. A false CPU quota [could outlast any contention](bugs/edge/cpu-quota-expiry.md#under-cpu-contention), which fits a fifth of the usual capacity. That is fixed, but is not shown to have been the cause. |
| [Elections](tier-restart.md) beside saturated followers, and [deferral](logic-tier-speed.md) with 10 learners | Undecided. A node that gets no CPU time for 130 ms suffices for an election, and [retries](bugs/consensus/elections-on-slow-disks.md) then multiplied them. The deferral is unexplained. |
| [Slow or cancelled handovers](similarity-gate.md) from a stalling source | Open, as a part of [the issue of slow edges](bugs/client/handovers-from-slow-edges.md). |
| Two load generator crashes, joins over 2 s, and [40 s without a picture](thrashing.md) | Presumed fixed: each had a likely cause removed, and no recurrence is recorded. |
| [Older freezes](fault-check.md) and [collapsed runs](playout.md) | Undecidable from the records. Any machine stall beyond the slack has that effect, which remains a known issue. |
