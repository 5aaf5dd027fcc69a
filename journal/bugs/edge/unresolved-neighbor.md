# One unreachable player stalled its whole worker

**Found by** an independent model that tested the platform's behavior.

**Symptom.** A player on the edge's subnet kept sending but answered no ARP request. The six others fell to 3 frames per second on an idle link.

**Cause.** Datagrams that wait for address resolution stay charged to the socket. `SendQueueLimit` took them for the link's queue.

**Fix.** While the queue is above a quarter of its least limit, the worker samples it at the start of each poll. If the datagrams of four polls
leave its size exactly unchanged, and it has not drained in between, they have bypassed it, and that size is no longer counted. A saturated
link also has a constant queue, but that drains between polls and fills again, which resets the count.

**Rejected by reasoning.** Subtracting the recent minimum would let a saturated link's queue grow without bound. `MSG_CONFIRM` would keep a
replaced router's address. Withholding frames from a client that reports none would delay its return from a radio outage.

**Cost.** One more system call per poll while the queue holds 8 KiB or more.

**Tests.** `SendQueueLimit.ignores_the_datagrams_that_wait_for_an_unresolved_neighbor` and its counterpart for a saturated link.
