# `member add` on a former address advises the removal of a healthy voter

**Found by** an independent tester (a model).

**Symptom.** After voter 3 had moved, `member add 4` on its former address failed with "member 3 has address ...; remove it first".

**Cause.** `RaftLeader::add_member` compares the addresses in the log, which a move does not change.

**Not fixed,** and no fix was attempted. Another address for the new node avoids the refusal.

**Test.** `test_known_issue_remedy_for_the_former_address_of_a_moved_voter`, an expected failure.
