# Record tags

**Problem.** The loader must find records behind an invalid one, since their commit index tells damage from a torn write. Those bytes also hold
players' inputs, so [an input was taken for a record](bugs/consensus/inputs-that-imitate-records.md). A node must still downgrade to 0.6.0,
and the directories that 0.6.0 wrote must open whole.

| Option | Result |
| --- | --- |
| Catch the exception | Leaves the imitated commit index and the quadratic scan. |
| Erase reused files | Writes 16 MiB per segment, where a quiet log writes about 100 KB. The data of a torn entry stays exposed. |
| A random salt for the checksum, and a checksum of the header | Safe, but 0.6.0 cannot read it. Waiting for `format activate` leaves every upgraded cluster exposed until then. |
| Escape the marker in entries | 0.6.0 would apply the escaped bytes. |
| A tag at the end of the payload | Chosen. Every release ignores bytes after the fields that it knows. |

The header's size locates the tag, so an imitation is rejected in constant time, before any checksum. The tag covers the offset and the segment's
number, so a copy of a true record fails too. It need not resist analysis, since no tag leaves the directory: peers and backups get entries and snapshots.
A key per segment was the first design. A segment whose header is torn or damaged then has no key, so the directory keeps one.

## Segments without tags

Nothing in them is secret, so no rule is exact: an imitation behind the padding can equal a true record behind a lost write.

| Rule | Why not |
| --- | --- |
| Stop at the 16 zeros | Misses an erased sector or a lost write that starts at a record's boundary. |
| Stop at the first record of an earlier segment | A lost write exposes such records before the true ones. |
| Bound the index by the distance alone | 1 MB of earlier records admits 20,000 indexes, which a player can guess. |

The scan skips the data of every entry that is still whole. That leaves the remainder of the one entry that each use of the file cut. There, an
imitation counts only if its index continues the log within that remainder's size divided by 48.

That first seemed enough, since a player's entries are small. An independent model's test then filled entries of 120 KB through the backend, which
admits 2,500 indexes and as many guesses, and all voters hold the same bytes. So behind 16 zeros, the scan now proceeds only if the very first entry continues the
log, after no more entries than the zeros can hold. Requiring a hash chain of several records was rejected, since a backend can compute one.

Two cases remain, both only in the last segment that an earlier release wrote, and neither changes an entry. An imitation makes a log suspect if it is that first
entry and has guessed the segment and the index, or if a torn write has left no padding before it. And a disk that loses a synced write, and shows the padding
and a reused file's bytes instead, counts as an old disk and not as a damaged one.

Directly behind the last record, where a kill of 0.6.0 can have omitted the padding, an entry must continue the hash chain or replace uncommitted entries,
and a header is invalid. An imitated term record at that very offset still raises the node's term, and logs from before 0.6.0 have no chain to check.

In `UntaggedSegment.*`, 500 files with three layers of imitations open whole, and 600 with an inverted bit, an erased sector or a lost write are all detected.
A segment of 16 MiB that consists of headers which announce 8 MiB loads in about 50 ms.

libFuzzer ran for 10 minutes per target without a finding: 433,498 inputs for `storage`, with and without tags, and 69,947 for `backup`.
