# A logic node issued credentials with a deleted key, and no command noticed

**Found by** an independent model's test of the operator's tools.

**Symptom.** A node whose `token_keys.toml` had missed a rotation answered logins with tokens that no edge accepts. `keys reload` and `status` exited with 0.

**Cause.** Only edges reported their token keys.

**Fix.** A node with a backend API reports its issuing key. If no edge accepts it, `keys reload` fails, and `status` and the dashboard show `unusable_issuing_key`.

**Test.** `backend.BackendProcess.test_commands_report_a_node_that_issues_credentials_with_a_deleted_key`.

**Open.** The node itself still answers such logins with 200.
