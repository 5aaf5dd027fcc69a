# A handle that had not joined yet ended its successor

**Found by** an independent model's test of client histories.

**Symptom.** A handle connected during a radio outage, and a second one connected later and played. When the radio returned, the first took the session.

**Cause.** [Incarnation ids](../state/incarnation-order.md) ordered the handles by their first attach request, not by their connect.

**Fix.** An id also holds the handle's age at that request, and the number of the clock's epoch. Two ids of one epoch compare by their connects. A close before the
admission likewise ends only a holder that started before the connect.

Subtracting the age from the tick, as the tester proposed, is wrong across a restart of the logic tier. The tick clock stands meanwhile, so a handle that connects in a long
outage would look older than the one that it replaces. With the epoch, such ids compare by their requests, and two handles that both waited still compare by their connects.

An independent tester (a model) found two regressions of the first version. Its digit was the epoch's Raft term modulo 16, which one restart in 16 repeats, so the leader now numbers the epochs consecutively.
And an edge replaced the connect tick in a close that came with an attach, so the [waiting `destroy`](destroy-without-an-instance.md) of an older handle closed its successor's session. The edge now keeps it.
For edges of 0.6.0, a handle without an earlier attach request also puts that tick into its id.

**Tests.** `Resumption.follows_a_restart_*`, `UnansweredHandle.*`, `Resumption.a_handle_that_has_had_no_reply_*`, `Resumption.goes_to_the_last_handle_*`, `Close.of_an_older_handle_after_its_first_reply_*` and `IncarnationOrder.*`.

**Cost.** An id has 15 random bits instead of 28, which matter only between two handles of one session with the same tick and age. No message changes. Against a holder of 0.6.0, one handle in 16
misreads the random bits, and counts as the later one.

**Limit.** A handle that waits from before a restart of the whole logic tier until after it counts as later than one that joined before the restart.
Connects within one round trip of each other may be ordered either way. A leader of 0.6.0 numbers its epoch at random.
