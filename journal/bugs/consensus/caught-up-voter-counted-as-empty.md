# `recover` counted a voter that had just caught up as empty

- **Found by** the simulator: seed 8160675 of six voters.
- **Symptom.** A power loss 1 ms after a voter had caught up from an empty disk gave a needless warning of loss.
- **Cause.** The node left recovery while the write that clears its defect was pending.
- **Fix.** It waits for that write. This costs one sync, and only after an empty, damaged or copied directory.
- **Test.** `Recover.counts_a_voter_as_intact_as_soon_as_it_has_caught_up_from_an_empty_disk`.
- The changed timing made seed 87 of `RandomFaults` empty a quorum after the first barrier and before the first command. The gate rightly awaits `recover` then. The test allowed that only after a command, and now after any commit.
