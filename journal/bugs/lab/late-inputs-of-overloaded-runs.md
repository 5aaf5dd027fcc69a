# Two overloaded runs violated `inputs`, and nobody knew whether inputs were lost

**Found in** the records of [the preset `faults`](../../rush-hour-with-quorums.md) at 52% stolen time and of [a city run](../../remote-city.md), which do not say which condition failed.

**Cause.** One count covered both a contradiction of the acknowledgements and an input that was still pending when its player left, and the report keeps three examples.

**Fix.** Each example now starts with `lost, repeated or reordered input` or `late input`, the former first. `input_contradiction_count` and `late_input_player_count` count them.
Both still violate the promise. The test is `history.InputViolations.*`.

**Reproduction.** Release 0.6.0 ran `run --history` on four cores. In most runs each process was stopped and continued independently, for exponentially distributed times.
A separate script read the tables. It checked that acknowledgements have no gap, repeat or falling tick, and that each frame has exactly the inputs acknowledged up to its state tick.

| Preset, players | Mean stop and run, ms | Acknowledged inputs | Of them over 2 s, and the slowest | Violations of `inputs` | Contradictions |
| --- | --- | --- | --- | --- | --- |
| `rush-hour`, 2,000 | None | 37,178 | 3,208, 29 s | 984 | 0 |
| `rush-hour`, 600 | 30, 30 | 35,591 | 326, 18 s | 101 | 0 |
| `rush-hour`, 400 | 150, 150 | 26,617 | 3,103, 11 s | 9 | 0 |
| `rush-hour`, 500 | 60, 20; none in the last 10 s | 58,391 | 7,804, 12 s | 2 | 0 |
| `rush-hour`, 300 | 600, 200; none in the last 10 s | 35,848 | 12,947, 21 s | 1 | 0 |
| `faults`, 1,000 | 30, 30 | 165,438 | 7,316, 121 s | 213 | 0 |

**Result: late, and not lost.** No frame of 5.7 million contradicts an acknowledgement. In the first run, 906 of the players never got a frame. In the last, each of the 213 had
stopped creating inputs for a time while its input was pending, and the overloaded load generator reported up to 673 suspended players. It broke `history` in both original runs too. Once the stops had ended,
every remaining player got its acknowledgements: the three violations of those two runs are players who had left during the stops. This explains the original runs, but proves nothing about them.
