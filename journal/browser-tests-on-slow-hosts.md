# Browser tests on slow hosts

Five browser tests failed on a virtual machine that lost 30 to 45% of its CPU time to its host. On four cores with 35% of stolen time, a page had
21 to 25 refreshes and 12 to 20 frames per second, the emulated link was up to 495 ms late, and none of 14 handovers passed the gate. The product
[promises nothing else](../docs/failures.md#what-is-not-survived) there, but the tests assumed three things.

| Assumption | Replacement |
| --- | --- |
| The nearest site serves the player. A player leaves an edge that stalls, and returns only by a handover. | Faults aim at the serving site. |
| 30 frames come within 1 s, so a page with fewer refreshes had `recovery_ms=Infinity`. | They may come within 60 of the page's callbacks if the link has run 33 ms late. The benchmark still requires 1 s. |
| Handovers complete. | The seven tests that need handovers or a frame rate run on clocks that are four times slower. |

Two tests of `operations` made similar assumptions. One expected no freeze at all beside a drain, and now accepts only those of a stalled feed. The other expects 28 players to
stay at one edge and to blame its death, which fails beside stalls of 1 s. Starting the second edge last and judging the longest freeze passed 11 of 12 runs, against 11 of 11
without those changes, so it only gets more cores.

## Options for the handovers

Compilers shared the cores in all runs on this page, so the figures mix their effect with that of stolen time.

| Option | Result |
| --- | --- |
| The tests get most of the machine | Not enough. The stolen time followed the machine's own demand: it was 6% with one player, and 30 to 40% with eight, who completed 0 of 37 attempts. |
| An idle-priority loop on each core, so that none halts | 0 of 4 |
| One or two cores per test, so that wake-ups stay local | 0 of 9 |
| No set-ups after late replies | 0 of 4. That [was a bug](bugs/client/page-set-ups-under-stalls.md), but not the cause. |
| A longer wait | Useless when no attempt completes |
| **Slowed clocks** | Eight players completed 42 of 51 attempts at 18 to 34% of stolen time. On cores that compilers saturated, it was 8 of 61. |

The nodes, the link and the page's script share the slowed clock, so each limit, delay and rate keeps its value, and to them the host is four times faster.
Chromium's own threads keep real time. The page's refreshes come from a timer, since the real ones crossed three threads for each of 60 callbacks per
second, and a fifth of the slowed refreshes were still missed.

A stall of 200 ms is still one of 50 ms, which turns a handover into a recovery. The two tests of a drain then move the player back and drain
again, so they still end only after a handover through the gate. Excusing the recovery by a measured stall was rejected, since they could then pass without one.

## Cost

The slowed `hands_over_on_a_page_whose_thread_is_never_idle` still shows its defect: with one step of the core per task, no handover completed in 36 s, against two in 17 s.
Those tests no longer notice a client that is up to four times too slow for real time. `benchmarks/browser.sh` runs the same code in real time.
The tests of recoveries stay in real time, since Chromium's throttling of hidden tabs is part of them. They and the tests of handovers run one at a time.
