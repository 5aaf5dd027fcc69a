# Frequent short stalls suppressed resends

**Found by** a developer (a model), while tracing frozen handovers on a lossy path with real processes.

**Symptom.** A frame was missed despite 130 ms of slack. In a log of one run, the client had requested each such frame 10 to 26 times, and the edge
had ignored requests for all seven of them.

**Cause.** For a round trip after a late message, the edge assumed that the stall had only delayed the requested frames. Each late
message renewed that time, so stalls of 10 to 15 ms, as from stolen CPU time, could keep an old frame from being resent.

**Fix.** The assumption now covers only frames that were sent less than a round trip before the last timely message that preceded the stall, or later.

Simulated, with 10% loss in bursts of 5 and edges that stall for 15 ms in every 30, 9 of 119 handovers froze instead of 29.
Without the assumption, 16 did. Without loss, the bytes per frame are unchanged.

Wrong guesses: unlimited resend allowances, repeated requests, and a later input deadline each left the missed refreshes of a simulated
lossy path between 0.08 and 0.10%.

**Test.** `Resends.continue_while_an_edge_has_frequent_short_stalls`.

**Cost.** Up to 2% more bytes where loss and stalls or jitter coincide.
