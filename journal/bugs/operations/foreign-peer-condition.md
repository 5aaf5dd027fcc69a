# `foreign_peers` never cleared

**Found by** a model that tested the operator's procedures.

**Symptom.** A node of another cluster contacted the voters once and exited. They reported it until their restart.

**Cause.** Only a later message with the same node id and the right cluster id removed the entry.

**Fix.** An entry expires 60 s after the peer's last message.

**Test.** `ForeignDisk`, in `tests/consensus/identity_test.cpp`.
