# What `recover` can know about a directory that its node has left

## Problem

A node moves, and its former directory stays behind. `recover` then reads that directory, counts the node as an intact survivor, and can report no loss.
[Two fixes](bugs/consensus/directory-of-a-moved-address.md) guessed the move from addresses. Testers defeated both: by an address that returns, by containers, and by NAT.

## What is impossible

Take survivors 1 and 2 of five voters. Node 2 dies, then node 1 stops. In one run the others then die too. In another, node 1 continues from a copy elsewhere, and commits with them.
Both survivors' directories are equal in the two runs, and so is the configuration. `recover` promises to accept the first, so it accepts the second.
A former directory is an old disk image. Only a node that has run after the move can tell.

## Options

| Option | Verdict |
| --- | --- |
| Every local directory needs `--accept-data-loss`, or `--serve` | Rejected. The released procedure reads the local directory, so every recovery without a spare would announce a loss. `--serve` on the former machine proves nothing either. |
| Doubt a log that is far behind the best one | Rejected. A voter that died earlier looks alike, and the former directory may be the best log. |
| Store the generations, and compare each node's own with its peers' | Rejected. The own one must be durable before it is announced, which adds a sync to every gate. A downgrade would cause false warnings. |
| Ask the running edges | Rejected. A power loss restarts them, and a fleet's addresses are in the world. |
| **Each node stores a commit that each peer has reported as durable** | Chosen. It is a proof: a directory that ends earlier is not the one that the node has written. Nothing waits for the write. |

A generation's number exceeds every log that its gate has seen. So one position at or above that number is missing from every earlier directory, and one write per peer and generation suffices.
Peers poll each other every 50 ms after a generation changes. The proof covers every move and every old image that another survivor has outlived, whatever the addresses and namespaces.

The doubt from addresses stays, since it also works without a witness, as for a single voter. It can only turn a verdict into a warning.
Each verdict now names a move among its assumptions.

## Cost

One file of about 25 bytes per voter, and one synced write on the background queue for each start of a peer. `PositionReply` grows by a position. Peers of 0.6.0 report none.

## Tests

`Recover.announces_a_loss_beside_a_directory_that_*` and `operations.test_a_directory_is_not_intact_if_a_survivor_has_seen_*`. `RecoverKnownIssue` shows the run without a witness.
