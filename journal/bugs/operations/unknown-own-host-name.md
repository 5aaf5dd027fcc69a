# An unknown own host name prevented the restart of a node

**Found by** an independent tester (a model).

**Symptom.** A node that started before its name was registered exited with 2, which its unit never restarts.

**Cause.** `EAI_NONAME` counted as invalid input everywhere.

**Fix.** A node exits with 1 if its `address`, `bind_address` or `admin_address` does not resolve. Other commands keep 2.

**Tests.** `operations.test_a_node_with_an_unknown_own_host_name_exits_with_1`.

**Cost.** The unit also retries a misspelled name.
