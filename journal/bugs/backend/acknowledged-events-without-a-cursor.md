# A read without a cursor returned acknowledged events

**Found by** an independent model's test of the core, in 40 of 40 reads at a learner that lagged by 0.3 s.

**Cause.** `BackendServer::find_page` took its read barrier only for a cursor that was ahead of the node.

**Fix.** Every read without a cursor takes it. The empty read with which logins check for a quorum does not, and a full queue of batches no longer fails a barrier at its node.

**Tests.** `backend.BackendServerTest.lagging_node_returns_no_acknowledged_event_without_a_cursor`, `.full_queue_fails_neither_a_read_nor_the_check_for_a_quorum`.

**Cost.** Such a read waits for one commit. A reader with a cursor is unaffected.
