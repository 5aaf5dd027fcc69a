# Commands exited with 0 without their output

**Found by** two independent models, which tested the operator's tools and the use of the kernel.

**Symptom.** `token issue > /dev/full` exited with 0. With a full standard error, invalid input aborted. With a closed
one, an edge wrote its log into the next file that it opened.

**Cause.** Nothing checked the final flush, and `fmt::print` threw inside the exception handler.

**Fix.** `run_command_line` checks standard output for every command, reports errors without throwing, and occupies
closed standard descriptors. The dashboard checks as soon as it has printed its URL.

**Test.** `test_unwritable_streams_give_the_documented_exit_statuses`.

**Cost and limits.** A command whose change took effect exits with 1 if its confirmation is lost.
