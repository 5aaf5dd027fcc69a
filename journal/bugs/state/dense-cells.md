# A dense cell's update took quadratic time

**Found by** an independent model, which tested large worlds.

**Symptom.** When 30,000 entities left an edge's view of one cell, a player 10 km away froze for 217 ms and was moved without the gate.

**Cause.** Each insertion or removal moved the rest of three sorted arrays. The logic node's rows, cell index and query cells did the same.

**Fix.** The edge builds the new cell in one pass. `ViewedCell` merges new rows once per tick. `CellIndex` collects the changes of a cell with
over 1,024 ids until it is read. A query cell is dropped after 64 insertions or removals without a read.

**Tests.** `DenseCell`, which compares the CPU time of edits at the front and at the back of a cell.

**Limits.** Rules that call `find_nearest` after each insertion into one dense cell still take linear time per call.
