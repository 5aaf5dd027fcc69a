# A signal ended a starting node, and none ended a node with a blocked disk

**Found by** models that tested the platform and consensus.

**Symptom.** SIGHUP during a start killed the node. With a hung `fdatasync`, a second SIGTERM had no effect.

**Cause.** The handlers were installed after the keys and the log had been read, and the exit joined the disk's thread.

**Fix.** Both node commands block SIGHUP before they read the configuration. A thread of its own ends the process 1 s after the second signal.

**Tests.** `test_a_reload_signal_during_the_start_ends_no_node` and `test_a_second_signal_ends_a_node_with_a_blocked_disk`.
