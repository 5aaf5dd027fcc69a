# A page waited for channels that were dead or blocked

**Found by** an independent model's test of the clients, and another's review of the dependencies.

| Symptom | Cause | Fix | Now |
| --- | --- | --- | --- |
| A recovery to a restarted edge took 2.2 s at a round trip of 160 ms, and a NAT's new port froze a page for 950 ms. | A second channel started only after 750 ms and eight datagrams without a reply. | It starts after 130 ms or 1.5 round trips. Above 100 ms of round trip it starts at once if the channel has been idle for 1 s. | A new port costs 266 to 316 ms at 30 ms. That recovery takes 1.43 s. The timeout alone left it at 1.8 s. |
| Firefox doubled an outage of 450 ms. | Its SCTP window was full of lost messages. It skips them at its next timeout, which doubles, or at an acknowledgement, which the gateway sent only for new data. | For 3 s after a stream's last datagram, the gateway repeats its acknowledgement every 40 ms. | Steady frames 28 to 132 ms after outages of 0.2 to 2.5 s, in both browsers. After one of 4 s, Chromium took 99 ms. After 3.4 to 7.9 s, Firefox took 120 to 1,151 ms. |
| A round trip above 750 ms never joined. | The whole set-up had 3 s. | Each of its steps has 3 s. | It opens up to 1 s, the native client's limit. |
| A hidden page did not recover from its edge's crash. | Its timers fired once per second, so every probed status had expired at the next step. | A worker's timer runs while the page is hidden. | 413 ms |

**Wrong guess.** The earlier second channel was to fix Firefox too. It only split the gap in two, since one late frame arrived between them:
Firefox doubles the interval of its connectivity checks, so frames still resumed after 900 ms.

**Rejected.** The gateway could accept a record from an unknown address by trying the keys of likely connections. A new port would then cost two round trips, as for a
native client, but anyone could make the edge decrypt, and a new network needs a new channel anyway.

**Tests.** `browser.Browser.replaces_a_stale_channel_within_a_few_round_trips`, `opens_a_channel_at_a_round_trip_of_800_ms` and
`recovers_and_delivers_inputs_while_its_tab_is_hidden`, and `GatewayTest.repeats_its_acknowledgement_for_3_s_after_a_stream_falls_silent`.

**Cost.** A stall of over 130 ms makes each page start a set-up, which the first reply cancels. Each stream that ends is followed by 75 packets of 65 bytes.
