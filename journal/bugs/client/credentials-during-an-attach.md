# New credentials cancelled a handover

**Found by** an independent model tester of the client library.

**Symptom.** `set_credentials` during an attach request cancelled 18 of 18 handovers with `twin_silent`, and penalized the edge.

**Cause.** The edge repeated the admission that it had made with the old key, and the client derived the stream's key from the new one.

**Fix.** New credentials apply once no attach request is pending, in joins and recoveries too.

**Test.** `Handover.completes_if_the_credentials_change_during_its_request`.

**Cost.** They apply up to 450 ms and a round trip later.
