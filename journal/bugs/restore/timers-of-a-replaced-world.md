# A restore of a later tick ran the timers of the world that it saved

**Found by** a model that tested the operator's tools.

**Symptom.** Items that expire after an hour were gone after a restore of a day-older cluster's backup and its immediate undo.

**Cause.** The tick jumps to the backup's before the last part is sent, so the live world ran every timer up to there.

**Fix.** The command that announces this jump postpones all timers by its length. Saving the world before the jump would not suffice:
ticks never decrease, so the undo, or an interrupted restore, would still run them. Ticks that a game stores in its entities do not move.

**Test.** `RestoreTest.jump_to_a_later_backup_postpones_the_timers_of_the_replaced_world`.
