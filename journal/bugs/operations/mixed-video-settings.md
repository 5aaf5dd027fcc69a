# `config validate` accepted mixed codecs and frame scales

**Found by** an independent tester (a model).

**Symptom.** An edge with another `codec` or `frame_scale` passed validation and served nobody.

**Cause.** Only `client-settings` compared the edges.

**Fix.** Both commands share the check. Nodes omit it, so that a change can proceed edge by edge. For that reason such an edge is
still `ready` in `status`: it does not know which settings the clients have. `keys reload` finds an edge with other token keys.

**Tests.** `operations.test_mixed_video_settings_are_invalid`.
`operations.test_known_issue_status_reports_an_edge_with_another_codec` is an expected failure.
