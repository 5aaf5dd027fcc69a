# A removal committed without a quorum of the old voters

**Found by** an independent model's test of that area.

**Symptom.** One of four voters crashed, and another was removed within 250 ms. One old or empty disk then lost 112 to 135 acknowledged inputs, and `recover` from the crashed and
the removed voter denied that loss. With two voters, the removal alone sufficed for the false verdict.

**Cause.** libraft sends a removed voter nothing, so a later leader committed an inherited removal with the new quorum only, and a sole remaining voter always did. Half of the old voters
then had no trace of it, whereas the gate and `recover` assume that a quorum has.

**Fix.** Both exceptions are gone. The leader sends the removed voter the entries that the new quorum has stored, and counts its acknowledgement. That voter also votes until the removal commits.
`recover` allows for the old rule until log format 9 is active, since any leader may be of 0.6.0 until then.

**Cost.** Shrinking two voters to one needs both disks. A removed voter of 0.6.0 refuses votes once it has stored its removal, so a leader's death in those milliseconds stops elections until it returns.

**Tests.** `consensus.RemovalBesideCrash.*`, `RandomMembership`, and the model's `removal_without_old_quorum`.
