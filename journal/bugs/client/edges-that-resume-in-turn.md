# Players left edges that were about to resume after a restart of the logic tier

**Found by** `Thrashing.players_stay_while_edges_resume_at_different_times_after_a_restart_of_the_logic_tier`, once an unrelated disk write had shifted the
simulator's latencies. It had passed by chance: with other seeds, 15 of 16 runs started a recovery, and up to 11 of 58 players switched without the gate.

**Cause.** A restart excused a missing feed for 1.4 s after the client had learned of it, whatever the other edges did. The players' edges in that test resume up to
1.85 s after the first. The detector could not see that others were waiting too, since `HistoryFilter` erases the state tick of an edge that still has the previous clock epoch.

**Fix.** The detector records which probed servers reply `feed_lagging`. When one of them resumes, the source gets 1 s from that server's last such reply, or 1.4 s
while another one still has no feed, and at most 2.5 s from the restart. Without a resumption nothing changes, so a district without a feed is left as before.

| Rule | Runs with a recovery | Switches without the gate per run |
| --- | --- | --- |
| Before | 15 of 16 | 3.2 |
| 1 s after a resumption | 18 of 24 | 1.1 |
| And 1.4 s while another server waits | 2 of 24 | 0.08 |

**Tests.** That one, and `ResumingServers.*`.

**Cost.** If other edges resume late and the player's never does, it leaves up to 1.1 s later than before, which is within 2 s of the last resumption that it saw, but not of the first.

**Open.** A client probes only a few servers. If it sees none of them resume late, it still leaves after 1.4 s, as one player did in each of those two runs.
