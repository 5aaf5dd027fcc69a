# Wrong oracles around restores

Seeds 703088 and 703421 on 3 voters failed in a run of 40,000. In both, the product was right. The corrections change no trace.

## A session that loses its opening twice

In seed 703088, p9's session opens at 4.49 s, and a cold copy removes it at 4.52 s, before any frame. The pending join opens it
again at 5.56 s, and p9 plays until it leaves at 7.01 s. A backup removes the second opening at 10.43 s. The checker looked for
the second opening only at the end of the run, and so compared p9's frames with the first restore.

It now compares them with the last restore before which the session had an opening. With one restore the rule is the same.
A frame of a session that was never opened, which passed before, now fails.

## An input whose session ends before it is due

In seed 703421, p2 has 84 pending inputs when it joins after an outage that ends at 7.44 s, so they are due from 9.44 s. A
restore removes the session at 9.18 s, after 65 acknowledgements. Its edge loses the feed at 9.23 s, and the next outage
lasts from 9.62 to 13 s, so p2 reports `session_rolled_back` at 13.58 s. The checker counted the time from 9.18 to 9.62 s as service,
although the session no longer existed. With the restore 400 ms later, all 84 are acknowledged by 9.42 s.

| Option | Verdict |
| --- | --- |
| Excuse every pending input of a rolled-back session | Hides an input that was overdue before the restore. |
| Treat the restore as the player's leave | Hides a client that keeps inputs pending for seconds of service after the restore. |
| Restart the 2 s limit at the restore, for a client that ends with `session_rolled_back` | Chosen. `restore_test.cpp` shows that both other cases still fail. |

The drain was slow for three reasons. The restarted leader held inputs until 8.1 s, a small entry size limit made it drop some,
and the edge's repeats count against the limit of 120 inputs per second, which left 2 per tick. Exempting repeats would
shorten the drain, but would raise what one client can send to the logic tier; not built.

## A buffered frame after predicted frames

In seed 806072 on 5 voters, from a later run, the log stalls at tick 529, and p3's frames up to tick 547 are predicted from that
state. Ticks 546 to 548 then apply 12 of its inputs, and tick 549 restores a backup of tick 529. p3 receives frame 548 with
`input_sequence` 25, then frame 549 with 13, and rightly ends: otherwise it would display inputs that vanish and are applied again.

The checker accepts a lost input that a buffered frame can show, but counted the buffer's 16 ticks from the displayed state tick,
which gave 545. The buffer holds frames by their own tick, and the state tick jumps when a prediction ends. The checker now counts
from the displayed frame's tick. Without prediction the limit is the same, and the session must still have lost an applied input.
