# Open: repairs multiply the load of a congested path

**Found by** the model that ran the whole city.

**Symptom.** Behind a policer that passes 90% of an edge's traffic, the simulated edge sends 4.5 times as much
(`LimitedServer.known_issue_repairs_do_not_multiply_the_load_of_a_congested_path`).

**Cause.** The edge withholds parity and resends only when its own socket backs up. A loss further on looks like a lossy radio to each client, which asks for more of both.

**Not fixed.** A fixed repair budget per edge would also starve a crowd on really lossy radios. Telling the two apart needs a controller that lowers the repairs of all
sessions and watches the loss, which was not built.
