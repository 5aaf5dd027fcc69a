# `keys renew` left nodes with expired certificates disconnected

- **Found by** an independent model's test of that area.
- **Symptom.** An edge without a table, or a paused one, stayed without a feed after the renewal.
- **Cause.** It reloaded its keys only once it was ready again, which the expired certificate prevented. No command finds an edge without heartbeats.
- **Fix.** An edge or a logic node that is not ready reloads when the modification time of a certificate file changes. An unconditional reload would fill the log.
  If the directory lists edges without a heartbeat, the command waits up to 10 s for their return, where it advised `site remove`. At first it awaited only one of them, and none beside
  an edge with a table, which another model's test of the operator's tools showed. `operations.test_a_renewal_awaits_*` covers that.
- **Test.** `operations.test_an_edge_without_a_feed_reads_the_renewal_of_its_expired_certificate`.
