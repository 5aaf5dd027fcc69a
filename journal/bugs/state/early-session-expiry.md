# Sessions expired before 120 s, and while their client ran

**Found by** two models, which tested the client and checked recorded histories.

**Symptom.** 3 of 10 idle players lost their avatar in a tunnel of 117 s. So did running clients that no edge served for 120 s.

**Cause.** The timeout of 120 s ran from the last renewal, which was up to 5 s old. Only a stream renewed.

**Fix.** Edges renew every 2 s, and the timeout is 122 s
in log entries of version 6. Entries of version 5 keep 120 s, so that they replay to their hashes. A
client without frames adds a renewal to one probe every 2 s. It holds an address cookie, so a replayed probe renews nothing after
3 s, and an edge takes one per session and interval. An abandoned avatar stays 2 s longer, and an idle session takes 4.5
instead of 1.8 bytes of log per second. A first trial kept 5 s and a timeout of 125 s. It failed
`restart_tells_a_resumption_from_a_new_session`, which opens a session again after 184 s.

**Lost renewals.** A renewal that was lost in a change of leader was repeated only after 2 s, so an outage of the radio that began in
that time ended an idle session after 118 s. Renewals now come every second, with the same timeout, so one may be lost. That doubles
an idle session's share of the log to 9 bytes per second. A longer timeout would need a new entry version, and acknowledgements a
feed record per renewal. Each further renewal that was lost in a row still cost 1 s. The test is
`LogicStateTest.session_outlasts_120_seconds_of_silence_after_a_lost_renewal`.

**Acknowledged renewals.** An edge now sends its renewals before its own registration, in one message, and repeats them every 500 ms until the lease
of such a registration arrives. That needs no new record, and delays a renewal by up to 0.5 s, or 0.9 s on a slow path. A forwarded input had also postponed the
renewal although it could be lost; now only a committed one does. The margin of one renewal remains for an edge that fails. If an edge can commit nothing for over
1 s and then fails, while its client falls silent, that time is still lost, since no survivor knows of it. The tests are `RenewalQueueTest` and
`SlowNodeTest.session_outlasts_120_seconds_of_silence_after_several_lost_renewals`.

**Tests.** `LogicStateTest.session_outlasts_120_seconds_of_silence_that_begin_just_before_a_renewal`, `RefusedClient` and `ReleasedLog`,
whose entries and hashes come from the libraries of fff7454.
