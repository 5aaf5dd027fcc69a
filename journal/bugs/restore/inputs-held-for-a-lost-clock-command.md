# Inputs waited for a clock jump that never came

**Found by** a model that read the restore's code. It was reproduced only in a unit test.

**Symptom.** After an interrupted restore of a later tick, the leader could hold all inputs until the backup's tick.

**Cause.** The sequencer held inputs as soon as it was offered an `AdvanceClockCommand`, even if a full queue or a refused entry
then lost the command.

**Fix.** A restore's command holds nothing, since no client of this cluster has seen its tick. An edge's report still holds inputs, and
the sequencer repeats it if it is lost.

**Tests.** `SequencerTest.holds_no_input_for_the_lost_clock_command_of_a_restore` and
`SequencerTest.repeats_a_lost_report_for_which_it_holds_inputs`.
