# A backup failed through a slow link

**Found by** an independent model that tested the use of the kernel and of libraries.

**Symptom.** At 4 Mbit/s, the node closed every reply after 3.9 MB.

**Cause.** It waited 2 s for the socket to become writable, which Linux reports only once a third of the 4 MiB send
buffer is free.

**Fix.** `TCP_NOTSENT_LOWAT` makes 128 KiB of progress visible, and a request with the secret gets 30 s for it, since a
tunnel reads in bursts.

**Test.** `AdminApiTest.a_large_reply_reaches_a_slow_reader`.

**Cost and limits.** A stalled download holds one of four admin threads, and delays an exit, for 30 s.
