# Edges that no client could use were shown as ready

**Symptom.** `status` exited with 0 for an edge with another `codec` or `frame_scale`, and for one whose name resolved to 127.0.1.1 on its own machine.

**Cause.** Readiness meant only a current feed.

**Fix.** An edge reports `local_address` itself. What it cannot know, `add_fleet_conditions` finds by comparing the replies. The majority's stream format is the
reference, since the caller's configuration may be the one with the mistake. A name that resolves differently for the caller is only a warning, as split-horizon
DNS does that on purpose. A UDP probe from the caller was rejected, because an operator's machine often cannot reach the players' network.

**Limit.** An edge that advertises the same unreachable address as the caller resolves, such as a private one, is still shown as ready.

**Tests.** `tests/operations/unusable_edge_test.py` and `daemon.NodeConditions.edge_whose_name_resolves_to_a_local_address_is_not_ready`.
