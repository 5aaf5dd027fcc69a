# A stolen slice ended the fault of a voter that had not caught up

**Found by** a tester (a model), by reading, and then shown on real processes.

**Symptom.** With `[[host_slowdowns]]` or `[[node_stalls]]` on a voter, `run` recorded its return from an empty or old disk at the next slice. One that
never caught up passed the check that it returns.

**Cause.** A node's next fault ends the record, so that the checkers count one voter. Slices are faults of the node too, but have no record.

**Fix.** Only a fault with a record ends another.

**Test.** `runner.RunCommandTest.a_stolen_slice_does_not_end*`.
