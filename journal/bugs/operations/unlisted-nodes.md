# Commands skipped the edges that the configuration lacks

**Found by** an independent model that tested the operator's tools.

**Symptom.** With an outdated configuration, `keys retire --force` printed "no edge accepts key N" while an added edge
accepted it. `keys rotate`, `migrations pause` and `status` exited with 0 too.

**Cause.** They took the file's tables for the cluster.

**Fix.** They compare the file with the leader's site directory and membership, act on the listed nodes, and fail with
the name of each other one. So do `keys activate`, `reload`, `renew` and `drain --all-servers`. They cannot reach such a
node, since the directory has no admin addresses.

**Test.** `test_commands_about_all_edges_fail_for_an_unlisted_one` and
`test_commands_about_all_nodes_fail_for_an_unlisted_member`.

**Cost and limits.** Without a leader, these commands still act on the listed edges, but exit with 1 after 10 s. An edge
that has never registered stays unknown.
