# A cold copy took over the live voters, and moved voters did not find each other

**Found by** an independent model that tested operations. A copy of the voters' directories, started at other addresses with the same keys
and name, made the live cluster lose acknowledged inputs. Changing the voters' addresses stopped play.

**Cause.** A node dialed the addresses in its log, which never change. A peer sent its messages over the newest connection that claimed an id.

**Fix.** Configured addresses take precedence, and a node whose own differs from the log's dials no member that the configuration omits.
Each hello carries a random process id. While the connection that a node has dialed is open, it closes those of any other process with
that node id.

A testing model found that running edges then lost each moved voter, and never learned of its successors. Feeds now carry the address that a member announces.

An exit with an offline command to change addresses was rejected: comparing addresses misses a copy with the live configuration and another
`bind_address`, and the operator would have a further step.

**Cost.** If a peer's connection ends without a FIN or RST, its next process waits for the idle timeout of 2 s.

**Remainder.** A copy with the live addresses, started while the live node is unreachable, is that node on an old disk.

**Tests.** `tests/operations/rollback_test.py`.
