# A restore right after a bootstrap was refused

**Found by** a model that tested the operator's procedures.

**Symptom.** On slow disks, `restore` said that the cluster runs rules version 0, and advised a rollout.

**Cause.** A leader is ready before it applies its first tick, which decides the rules.

**Fix.** Until then the leader checks only its own build. The entry that completes the restore checks the active rules, as before.

**Test.** `NewCluster.restores_a_backup_that_arrives_before_its_first_tick`.
