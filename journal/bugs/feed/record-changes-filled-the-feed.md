# Changes of records filled the feed

**Found by** a new tester (a model), on real processes.

**Symptom.** 100 players whose inputs rewrote 16 records of 4 KiB offered eight times a link of 200 Mbit/s. A player without inputs got 30 to 60% of its frames, with gaps of 1 s.

**Cause.** Every changed record travelled in its tick's update, and no budget counts the feed's bytes.

**Fix.** Each edge has a token bucket of 4 MiB and 256 KiB per update. The sessions with the largest changes beyond it get digests, and [fetch](../../record-fetching.md) the data.

**Cost.** Those sessions have no frame until the edge has their records, also on a link that could carry more than 126 Mbit/s of changes.

**Test.** `RecordFetching.changes_beyond_the_rate_of_the_link_delay_only_their_own_sessions`.
