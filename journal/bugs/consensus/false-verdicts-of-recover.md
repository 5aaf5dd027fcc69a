# `recover` denied losses that its inputs showed

**Found by** independent models' tests of that area, and the case of two of four voters by the quorum model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The directories of a replaced cluster kept 21 of 121 inputs. | The configuration's `cluster_id` was ignored, and so was a fence for an absent cluster. | Each is a reason for a loss. A fence names the founding node, whose presence in the former cluster proves an interruption. |
| Fenced copies counted as intact: 21 of 80. | A replaced log lost its defect. | It keeps it. |
| A voter that had copied only the snapshot counted as intact, in the gate too. | The first writes erased every sign of an empty, damaged or copied directory. | The `incarnation` file holds the defect until the node has caught up. |
| A copy taken just after a node had joined counted as intact: 21 of 90. | Only the identity file revealed a copy, and it waits behind a spare segment. | The `incarnation` file has the same stamp. A copy from the first fraction of a second after a bootstrap still has neither. |
| The directory that a moved node had left behind was taken: 0 of 20 commands. | Any local directory stood in for a node that did not answer. | It is not intact if the node's address differs from the log's and is not this machine's. The second test alone refused nodes in network namespaces that share one disk. |
| Two of four voters were promised no loss, although one old image among them is undetectable. | One sentence served every number of survivors. | Without a spare survivor, the plan promises nothing and names the voters that it trusts. |
| A third run refused after two interruptions. | The second fence overwrote the first. | A directory keeps all of its fences. |

**Cost.** The `incarnation` file has two more fields, which 0.6.0 ignores. A node that catches up from a defective directory syncs it twice. `recover` and `recover --serve` must be of one release.

**Tests.** `consensus.LogSelection.*`, `InterruptedCopy.*`, `Recover.can_be_repeated_after_two_*`, `tests/operations/recover_test.py` and `test_a_copy_is_recognized_before_*`.
