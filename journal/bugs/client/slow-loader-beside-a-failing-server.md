# One load timeout excluded a healthy edge without end

**Found by** an independent tester (a model).

**Symptom.** After one load of 1.2 s had timed out, a client asked a neighbor whose `create_renderer` threw 91 times in 135 s, and got no frame.

**Cause.** A server whose preparation had timed out was [the search's last choice](recoveries-that-load-together.md), also after one that kept failing in another way.

**Fix.** After such a timeout, the search records every failure, and takes the server whose failure is the oldest.

**Test.** `RendererContract.a_join_returns_to_a_slow_loader_beside_a_failing_server`.

**Cost.** None.

**Not fixed.** Beside another edge, a join still repeats a load of over 1 s. With a load of 1.2 s it takes 2.3 s:
`RendererContract.known_issue_a_join_beside_another_edge_loads_once_within_2_s`.
