# Commands sent the admin secret to addresses that only an edge had named

**Found by** a model's reading. The manual stated it as a limit.

**Symptom.** For up to 10 minutes after an edge without a table had crashed, `status` and other commands sent the admin secret in clear to
whoever had taken its `admin_address`.

**Cause.** A discovered edge was queried like a configured one.

**Fix.** A command first reads the edge's random nonce without credentials, and then sends an HMAC of the nonce, the site id and the address.
Only that process accepts it. A host that relays another edge's nonce gets a token for the wrong id and address.

A random token in the heartbeat was rejected: a restarted edge would be unreachable until its next heartbeat, and for good if it cannot
reach the logic tier, which is when `keys reload` is needed.

**Test.** `operations.test_the_next_owner_of_a_crashed_edges_address_gets_no_usable_credential`.

**Cost.** One more request per discovered edge. An edge of 0.6.0 has no nonce, so during an upgrade its status comes from its heartbeat, and
commands to it need the program of 0.6.0.
