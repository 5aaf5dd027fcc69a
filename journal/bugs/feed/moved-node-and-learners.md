# Edges that learners fed did not follow a moved voter

**Found by** a model that reviewed the handling of changed addresses on real processes.

**Symptom.** After a move, one dead voter and a pause of the moved one stopped play, since an edge never reported to it.

**Cause.** A learner heard the new address only during the moved node's rejoin gate, which ended before a 10 ms link had connected.

**Fix.** A node whose configured address differs from the log's includes the learners in its exchange of each second. Reading the address
from replies would not have covered a moved learner.

**Test.** `MovedNode.announces_its_address_to_a_learner_that_missed_its_start`.

**Cost.** One exchange per second between a moved node and each learner.
