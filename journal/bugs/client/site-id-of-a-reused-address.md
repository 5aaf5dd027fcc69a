# A client named the wrong site

**Found by** an independent model tester.

**Symptom.** After two edges swapped addresses, or a new edge took a removed one's, a client with the earlier list reported the listed id as its
serving site.

**Cause.** No message said which edge had answered. A site update corrected the list, but not the stream's copy of its entry.

**Fix.** An admission carries the edge's site id, which the stream, the status and the attempt's report take. Penalties and exclusions
keep the listed id, so that a search does not ask the same address forever. Correcting the list from probe replies was rejected: one edge that
answers at two listed addresses would make it swap them without end.

**Limit.** A request that is not admitted is reported under the listed id.

**Tests.** `SiteIdentity.*`.

**Cost.** An attach request is 129 bytes longer, so that no reply exceeds its request.
