# A retired key's streams kept applying inputs

**Found by** an independent model that tested the operator's tools.

**Symptom.** 25 s after `keys retire --force`, a client with a token of that key still played.

**Cause.** A reload changed only the handshakes' keys, and an instance did not record its key.

**Fix.** An edge ends the instances of every key that a reload removes. It cannot tell a forced retirement from a
routine one, so without `--force` the command now also refuses while a stream uses the key.

**Test.** `test_a_forced_retirement_ends_only_the_streams_of_its_key` and `key_usage_test.cpp`.

**Cost and limits.** A routine retirement may need a drain of the edges with old streams.
