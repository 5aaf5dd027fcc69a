# Clients forgot edges that had not registered yet

**Found by** an independent model tester.

**Symptom.** A client that joined before a configured edge had started never recovered there after its own edge died.

**Cause.** A site update replaces the client's list within its radius, and cannot tell a removed edge from a late one.

**Fix.** After 400 ms, a search also uses the application's sites that the list lacks. Keeping them always would make every handover and recovery
near a removed edge wait for it.

**Test.** `AttemptStateMachineTest.recovers_on_a_configured_site_that_the_last_site_update_lacked`.

**Cost.** Such a recovery takes 400 to 800 ms more than another. A long search probes removed edges.
