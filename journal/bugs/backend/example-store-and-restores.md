# The example backend lost events and commands

**Found by** independent models' tests of a game with an economy, and of failures that other projects report.

**Symptoms.**

1. After a restore of an older backup and then of a newer one, the database lacked the newer one's events, and `serve` raised at every start.
2. After its database returned to a backup, new commands were reported as applied and never sent.
3. One command of over 8 KiB blocked all later ones.

**Causes.** The reader deleted undone events, and raised on `missed` before it stored the cursor. The writer adopted the world's
`next_sequence`, and numbered new commands below it. It numbered a command before anything checked its size.

**Fix.** The reader keeps undone events with the cursor of their history. For a `missed` range, it passes each such cursor to `/v1/events`, whose
`rolled_back` tells how far that history equals the world's. So the API needed no new field. Events that nobody has are logged and listed in
`lost_events`, and the reader continues, since stopping would only fill the outbox.

A writer whose database lacks commands of the world continues under a new producer name. Renumbering was rejected: a later return to the newer
world would take the renumbered commands for applied. Empty placeholder commands were rejected, since the rules would get commands that nobody sent.
`add_commands()` refuses an oversized command before it stores any.

**Tests.** `backend.BackendProcess.test_store_*`.

**Cost.** Each event is stored a second time. Each restore of the database uses one of the 4,096 producer names.

**Limits.** A database of the earlier example lacks the payloads of its events, so it lists those as lost, and an oversized command that it already holds must be edited. If the database returns to a backup while the world is in an older history too, and the world later returns to the newer one, the
writer cannot tell that the world has other commands under its numbers.
