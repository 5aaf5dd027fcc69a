# Blocked disks, slow copies and transfers

**A blocked leader.** The followers commit without the leader's disk, so nothing showed until 512 entries waited for it,
9 s later. A fixed timeout was rejected by reasoning: on disks that all take 450 ms per sync, each leader would pass
leadership on. The timeout is now four times the disk's own longest recent wait, from 200 ms to 4 s, and applies only
while the others commit. The leader transfers instead of falling silent, which takes about 60 ms instead of 190 ms.
In simulation, commits never pause for 100 ms.

**A slow copy.** Three causes restarted it: each repetition after 60 ms drew another chunk, a timeout discarded the chunks
received, and the source's next snapshot replaced the one being copied. The interval now follows the measured round trip,
progress outlasts a timeout, and the source retains the snapshot and the entries after it. Retaining only the snapshot
would end in a second copy. Tests cover 70 ms and 1 s per chunk, 600 ms of delay, and 20% loss and duplication.
The first version retained entries for every copy, even that of the bootstrap entry. A test that expects a snapshot
caught that, and a copy that fits in one reply now retains nothing.

**A transferee that cannot receive.** libraft keeps `disrupt_leader` and skips the pre-vote on every retry. In 20 s the
term rose by 15 with three voters and by 10 with five. Clearing the flag at the first retry limits that to 2.
