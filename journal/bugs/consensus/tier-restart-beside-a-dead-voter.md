# A restart of the logic tier beside a dead voter took over 5 s

**Found by** an independent tester (a model), with 5 voters, 12 learners and 20 edges.

**Symptom.** Frames resumed 5.1 to 5.5 s after the nodes had restarted, and 0.5 s later for each further member.

**Cause.** The rejoin gate needs a report from every edge. An edge's spare connections preferred the voters only while some node answered
pings without advancing. A node in its gate sends no pongs, so the edges tried all members in turn.

**Fix.** An open connection suffices. An edge without any still tries all members alike, since the voters may be out of its reach.

**Test.** `StalledTier.makes_an_edge_contact_every_voter_within_3_s`, without pongs.

**Cost.** An edge whose feed nodes are all paused, or cut off with open connections, now prefers voters as its spare feed nodes too. If it
reaches no voter either, only every fourth try goes to the other members.
