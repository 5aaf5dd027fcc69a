# Old datagrams and old delays postponed recoveries

**Found by** an independent model tester of the client library.

**Symptom.** A dead source's delayed datagrams postponed its replacement to 4.5 s, and a past delay spike by the spike's length.

**Cause.** Any authentic datagram restarted the silence timeout. That timeout included the source's last round trip, of up to
10 s. The same round trip had moved the requests far ahead, so replacements got none and were cancelled as `twin_silent`.

**Fix.** Only the highest packet number counts as activity. The source's round trip and queue extend the timeout by at most the
witness's round trip plus 250 ms, and never by over 850 ms. The lag timeout and the search assume at most 250 ms, and pacing adds
at most 500 ms. When the source has failed, the requests restart at the due tick.

**Tests.** `SourceFailure.a_past_delay_spike_does_not_postpone_the_recovery` and
`overtaken_datagrams_of_a_dead_source_do_not_postpone_the_recovery`.

**Cost.** A silent source whose own path is over 250 ms slower than another edge's is left sooner.
