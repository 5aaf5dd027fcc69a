# Where two histories of events part

A cursor named its history by branches, which start with a restore, a recovery or a new clock epoch. But a log that `recover` or a cold copy continues can end in entries that a later
leader had replaced, and those precede the new branch. [A reader then kept wrong events](bugs/backend/replaced-events-after-a-recovery.md). The options were reasoned, and only the last was built.

| Option | Defect |
| --- | --- |
| A branch per leader | 64 failovers make a cursor unknown to a restored backup. Each failover changes `history_id`, and fails the pending commands. |
| The hash of all earlier events in the cursor | It shows that two histories differ, but not where. The world has no hash for a position beyond its end. |
| Start the branch at the last event that is known to be committed | Every restart of the tier under load reports a rollback of about 0.3 s of events that did not happen. |
| A list of terms beside the branches | Exact only while both lists still share a term. |
| **Both of the last two** | After over 16 terms with events, `rolled_back` may include those 0.3 s, which the reader then gets again. It is never too short. |

A term is a run of events of one leader in one branch. Its id includes random bits of the leader's process, since a restored log repeats Raft terms. The last checkpoint
in the log tells what is committed: a quorum had applied it before the entry was sealed.

A first draft stored each uncertain end with its branch id, which could exceed the 2 KiB of a cursor. It is now a count per branch. A cursor without terms has the text of
release 0.6.0, so mixed releases read each other's. Such a cursor is compared like one that shares no term.

An acknowledgement within the node's current branch ignores the terms, because a node that lags by a failover would otherwise acknowledge too little and still reply with 200.

A leader whose process returns to a memory snapshot writes one term twice. If `recover` then continues the branch that lost, the terms do not tell the two apart.
