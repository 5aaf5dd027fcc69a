# Logins stated settings and sites that the edges refuse

**Found by** independent models' tests of the operator's tools and of a game with an economy.

**Symptoms.**

1. With a fleet and another codec or frame scale in `[edge_defaults]`, every login had the default ones, and nobody could join. `config validate`
   accepted a codec with which no edge starts.
2. After the manual's update of the clients, logins had a `compatibility_id` that every edge refuses.
3. A node without a quorum answered logins with edges that had stopped, without a time limit.

**Causes.** A login took its settings from the logic node's own build and its `[[edge]]` tables. The list of sites needed only `is_caught_up`,
which stays true in a partition.

**Fix.** From log format 9 on, an edge's registration states what it accepts. A login has the settings that most advertised servers accept, and lists
only those. Heartbeats could not carry this, since each reaches only two logic nodes. Before that format the configuration stands in, now with
`[edge_defaults]`, which `config validate` checks too. The list is refreshed through an empty read of events, which fails like any read
after 1 s without a confirmed tick.

**Tests.** `backend.BackendProcess.test_a_login_has_*`, `test_node_without_a_quorum_stops_answering_logins`, and
`operations.test_validation_checks_that_an_edge_can_start_with_the_defaults`.

**Cost.** About 35 bytes per registration in the log. During a failover, a login may wait for up to 1 s.
