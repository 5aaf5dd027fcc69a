# One flipped bit kept a recovered node from starting

**Found by** simulator seeds 3000654, 4002954 and 6001670, on three, four and six voters.

**Symptom.** The node that held the chosen log of a `recover` exited, since two of its files named different clusters.

**Cause.** Its older segments keep the former cluster id, and only the file `incarnation` says that this id counts as the new one. That file was corrupt.

**Fix.** If that file is corrupt, the identity file decides for the segments of the same node. Positions and hashes still keep foreign entries out of the log.

Seed 9101867 on six voters then showed that a second `recover` wrote a valid file without those ids, after which the holder exited again. The node now
rebuilds the list from its segments.

**Test.** `consensus.Recover.holder_starts_with_a_corrupt_incarnation_file` fails without the fix.
