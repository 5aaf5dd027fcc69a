# Incarnations and closes on the edge

## Problem

An edge identified an instance by session and epoch. A restarted client therefore got its predecessor's
acknowledgements: a tap after tick 157 was acknowledged at tick 85 and never applied. Separately, a close was submitted
once and followed by a detach. If a leadership transfer discarded the close, the avatar stayed for 120 s.

## Choices

These follow from the protocol, so nothing was measured. `tests/security/incarnation_test.cpp` has the cases.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Equal epochs of two incarnations on one edge | Refuse the second for 50 ms | The incarnation in every datagram's header: 8 bytes on each packet for a rare case |
| Who tells a process that it was replaced | The log's rejection, or a replica that showed the instance and then another incarnation | A refusal from the replica: a lagging one still shows the predecessor, and would end the rightful process |
| Source of a resume hint | The replica, or the log's rejection | An undecided attach in the table: it may never commit. The replica knows only this edge's epochs, so a second hint can follow. |
| A token that invents incarnations | One undecided incarnation per session and edge | Removing the earlier instance locally: it may be the rightful one |
| Loss of the `StreamEnd` with a hint | Up to 10 copies, 50 ms apart, without the renderer or the reservation | A cache of rejections for the handshake: an admitted client no longer sends handshakes |
| Loss of a close | The table keeps the entry without its reservation, and repeats the close every 250 ms for 10 s, with the attach if that is uncommitted | A separate list of closes: the orphan check and the rate limit would need to consult it too |

The worker still submits the first close itself, so that it follows the session's last inputs.

## Limits

- After 10 s without a commit, the edge detaches the instance, and the session expires after 120 s. So does a session
  whose edge dies before the close commits.
- An edge does not see an attach that commits and ends between two of its checks, 50 ms apart. The log then rejects the
  repeated attach, which ends the instance.
