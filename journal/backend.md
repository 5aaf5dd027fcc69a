# Connecting a game's backend

Nothing entered the world but a player's input, and nothing left it. Rules that exported a catch as a side effect did so on every
voter and again at each replay: five catches gave 20 records. An inventory of 32-byte entities appeared in other players' scenes and
displaced their monsters. An account id as the session id blocked the next login for 60 s, and no player could be removed.

## Results come from the log

A node could answer a repeated batch or a gap from its own state. A follower that lags would then report a gap for a batch that another node
has just confirmed. Instead every request, also a repeat or an empty batch, becomes a command with a random id, and the node that holds the
connection replies when it has applied that command and a quorum has confirmed the tick. That is linearizable on any node, needs no reply
message between nodes, and costs one commit per request.

Batches have their own queue at the leader. In the queue of the other commands, one batch of 128 KiB would exceed an entry's least size limit and
drop that tick's attaches.

## Cursors

| Option | Why not |
| --- | --- |
| A sequence number | A restore reuses the numbers. |
| The history id and a tick | A cold copy changes the history id only if an edge survived. Restoring the replaced world again is no cut at one tick. |
| A running hash of the events | It detects a rollback, but does not tell from where. |
| Branches, listed in the reply | Each backend would have to compute the common ancestor. |
| **Branches, inside the cursor** | Chosen. The server computes the last common event, and a cursor has about 15 characters per branch. |

A branch starts with each restore, recovery and clock epoch. A new epoch follows every cold start, so an undetected cold copy is covered, unless both
starts draw the same 16 random bits at the same term and tick. One branch per leader term would cover memory snapshots too, but a day's elections
would push a backup's branch out of the list.

Two first designs were wrong:

- A node that has not applied a restore yet sees a cursor with an unknown branch, exactly as a restored node does, and would report a rollback and
  serve discarded events. So a node commits an empty command before it reports any rollback.
- Unrelated cursors first counted as a rollback of everything. After the loss of all disks, a backend would have deleted its database between
  the bootstrap and the restore. They now get an error.

## Closing a session from the rules

An entry names sessions by their index in the table, which the leader predicts for the entries in flight, and a removal moves the last session.
A removal by the rules is unpredictable, so inputs in flight would reach another player. The rules only mark the session, which stops its inputs,
and the leader logs the removal when it sees the mark. Making the session expire early needs no command, but must wait out 60 entries in flight and the expiry's scan, about 2 s.

## The account

A longer ticket would change every handshake's size and the released credentials. The account and its tag travel in the attach request instead, 18 bytes,
and a spare bit of the ticket says that they must be there. Accounts are not in `Session`, which fills its two cache lines.

The log has no wall clock and tokens have no issue time, so a revocation names the session id and lasts for the longest lifetime that the API issues.

## Records

A key is (owner, number). With one key space and an owner attribute, an account's records would need a second index and a change of owner its own feed
logic. A call of the rules buffers its changes of records and events, rather than logging their undo: the same buffer serves a call that throws, the
trial of a migration and [speculative execution](../docs/rules.md).

Two writers stored 500,000 records of 100 bytes, each of another account, at 36,000 per second in batches of 1,000, with replies after 51 ms (p50) and
at most 111 ms. A restart of all 10 nodes then took 2.1 s. Single commands took 21 ms and credentials 1.1 ms (p50). That was on four cores with 50% stolen time.

## HTTPS

cpp-httplib's own TLS server gives each connection a thread and reads a header of any size, which the admin server already avoids. That server got TLS on
memory buffers instead, so a handshake occupies no request thread. A refused body is read to its end, since closing a socket with unread bytes resets it and
the client loses the reply.

## Rush hours

The [manual](../docs/backend.md#measurements) has the one run on idle cores (895e4b9), so the p99 from a tap to its event without faults is not measured. The other runs had
eight cores with 26 to 42% stolen time, on which the load generator suspended about half of 2,000 players. They show nothing about freezes or latency:

| Run | Result |
| --- | --- |
| 2,000 commands per second, faults and a restore | The backend reverted 31,784 events and resubmitted 12,724 commands. The checker found no violation in 505,969 events. |
| The same run's scan of 15 edges | It flagged 2 of 967 records. The script then knew an account's player only from an acknowledged tap, and two accounts had none. |
| The corrected scan | None of 996 records at another edge, and none of 1,000 offline accounts |
| 20,000 commands per second, 2,000 players, three runs | No verdict: the writers or the restore had not finished when the run ended. |
| The same with 300 players | The reader was seconds behind when the run ended, which the checker reported as a lost command. The script now gives no verdict then. |

At dc09db0, one run of `benchmarks/backend.sh DIR --duration 30` on 32 quiet cores, without faults, had 20,002 commands and 50,946 events per second. A tap's event took
31 ms at the median and 45 ms at p99. The checker found no violation, and the p99 freeze was 0.
