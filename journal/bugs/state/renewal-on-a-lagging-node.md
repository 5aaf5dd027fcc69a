# A lagging node renewed a revoked session's credentials

**Found by** [the audit](../../promise-audit.md), in its first run: 1 of 58 revocations.

**Symptom.** `/v1/sessions/close` returned at one node. 6 ms later, a node that had just been cut off answered `/v1/credentials` for that
session with 200 instead of `session_revoked`. The new token opened nothing, since the log refuses it. It could expire up to the node's lag after the revocation does.

**Cause.** The renewal read the node's local state. Every other request goes through the log.

**Fix.** A renewal first commits an empty acknowledgement as a read barrier, as a reader with a doubtful cursor does. It costs one commit, and a node without a quorum
answers 503. A new login needs no state, and still never waits.

**Test.** `backend.BackendProcess.test_node_without_a_quorum_renews_no_credentials` fails without the fix.
