# The intact-disk record

**Problem.** Every start waited for all voters. With one of three dead, restarting a process stopped every picture until
the dead voter returned, although a majority ran on sound disks.

| Question | Options | Choice |
| --- | --- | --- |
| What must match | Equality; at least the recorded state | At least. Under load a crash nearly always leaves writes beyond the record, and no promise depends on them. |
| What is recorded | A counter; term and position; both | Both. A counter misses a corrupt last record of an earlier segment. A position alone lets an old disk vote twice. |
| What an intact node skips | The whole gate; the silent minority | The minority. It needs a majority to know when it has caught up, and nothing commits without one anyway. |
| Where | `RuntimeDirectory`; System V memory; `/dev/shm` | `/dev/shm`, with `RemoveIPC=no`. One location serves plain processes and the unit. Two would leave a stale record, which could confirm an old disk. |

The file is named by cluster and node, not by directory, so a run on a moved directory replaces the earlier record.

The options were compared by reasoning, and only the chosen ones were built. In `IntactDisk` tests, two of three voters
restart with 10 to 30 ms syncs in flight and commit within 1 s in 200 of 200 seeds. A record that confirms any disk
violates safety in 4 of 30 random seeds with three voters and 3 of 30 with five.
