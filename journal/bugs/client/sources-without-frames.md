# Players stayed on an edge that delivered datagrams but no frames

**Found by** independent model testers of histories and of the platform.

**Symptom.** With an edge's egress at 1 Mbit/s, or a path that dropped packets above 1,100 bytes, players stayed at 1 to 4 frames
per second with gaps of up to 5 s, beside a healthy edge.

**Cause.** `FailureDetector` knew only silence and state lag. A handover could not help, since the gate needs the source's frames.

**Fix.** A source is suspect after 300 ms without a decodable frame that is under 295 ms late. It is `starved` once other edges
with a current state have answered within 250 ms in two consecutive rounds of probes. One answer would not do: the radio may fail
just after it. A queue on the radio [delays the probes too](recoveries-on-a-slow-radio.md), and a logic outage makes the state stale, so neither moves anybody. A
paused display and a failing decoder are excused as well. The search omits the source's server, which still answers probes.

The first version did not ask whether a frame had been requested, and failed the 12 tests whose servers send only statuses.

**Tests.** `SourceFailure.a_source_with_a_growing_queue_is_replaced`, with `a_growing_queue_of_the_radio_moves_nobody` and
`repeated_radio_outages_move_nobody` against false alarms.

**Cost.** The switch bypasses the gate, with the reason `source_lagging`. A client whose frames are that late probes four sites
every 400 ms. A source with a timely frame every 0.7 s is kept.
