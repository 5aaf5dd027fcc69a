# `recover` trusted a directory that another survivor had seen replaced

- **Found by** an independent model's test of the [fix that compared addresses](directory-of-a-moved-address.md).
- **Symptom.** After a move that kept the address, `recover` beside the former directory reported no loss, and acknowledged inputs were lost.
- **Cause.** What the voters knew about each other's later starts was only in memory.
- **Fix.** Each node stores a durable commit of each peer, and a directory that ends before it is not intact. [The design](../../outdated-directories.md) shows that nothing can detect a move without such a witness.
- **Tests.** `Recover.announces_a_loss_beside_a_directory_that_another_survivor_knows_to_be_outdated`.
