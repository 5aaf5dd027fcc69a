# A session's first losses froze it on a long path

**Found by** the browser's own benchmark: 13 to 20% of the joins missed four refreshes, with H.264 at 30 ms round trip and 1% loss. See [the analysis](../../browser-freezes.md#a-sessions-first-losses).

**Cause.** The loss estimate is a moving average from 0, so a frame of five datagrams had one of parity for some seconds.

**Fix.** Where no resend is in time and the edge is not busy, parity assumes 0.5% of loss for the part of the average that has not been measured.
The earlier trial applied that on every path, and made players oscillate under a link limit. This one passes that test.

**Result.** In Chromium, with 13% of stolen time, 3 of 65 joins had a gap of three or more refreshes before, and 2 of 64 afterwards. So that run shows no gain, and the fix rests on the
earlier trial and on the parity count. 23 and 15 joins missed one refresh within 60 ms of their first frame, which this does not address.

**Test.** `Playout.large_frames_without_resends_get_enough_parity_in_the_first_second_at_1_percent_loss`.

**Cost.** On such a path, frames of three or more datagrams have one more of parity for a session's first seconds.
