# `member add` on a former address advises the removal of a healthy voter

**Found by** an independent tester (a model).

**Symptom.** After voter 3 had moved, `member add 4` on its former address failed with "member 3 has address ...; remove it first".

**Cause.** `RaftLeader::add_member` compared the addresses in the log, which a move does not change.

**Fix.** The check uses the address that each other member has announced, else the configured one, else the log's. `member add` of the moved voter itself
gave the same advice, and now says that a move needs no command.

**Test.** `test_remedy_for_the_former_address_of_a_moved_voter`.
