# An ICMP error made an idle worker spin

**Found by** an independent model that tested the platform's behavior.

**Symptom.** After some applications were killed, an edge took 1.55 cores instead of 0.52, and its capacity fell from 62 to 30.

**Cause.** If a pending error fails a later message of `sendmmsg`, the kernel clears it without reporting it, and leaves its entry in the error
queue. No call failed afterwards, so nothing drained the queue, and an idle worker's `poll` returned `POLLERR` at once.

**Fix.** The socket drains the queue after a partial `sendmmsg`, when `poll` reports `POLLERR`, and when a separately sent segment fails.

**Cost.** One more system call after a partial batch.

**Test.** `UdpGroup.an_icmp_error_within_a_batch_does_not_stay_queued`.
