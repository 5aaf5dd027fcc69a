# Final replies to a backend

A node repeats a batch until it sees the result, so copies reach the log after the reply. [Refused batches ran later](bugs/backend/refused-batch-applied-later.md), and
[changed ones got 200](bugs/backend/changed-commands-got-200.md). Both fixes had to do as much as possible while the log is still in format 8, whose effects are fixed.

## Making a refusal final

| Option | Result |
| --- | --- |
| Keep refused request ids in the state | Needs format 9, and a lifetime that outlasts every copy |
| Give each command an expiry tick, and reply after it | Needs format 9, and delays each refusal by that time |
| Refuse a copy if the gap closed after its node's tick | Needs format 9, and refuses honest batches at a lagging node |
| Submit only a batch that the node's state accepts (chosen) | No state and no format. A second commit only where the node lags or the batch is refused. |

Within a branch of the history `next_sequence` only rises, so a submitted batch meets no gap, and a copy from another branch has no effect.
In format 9 every other refusal is permanent: producers are never forgotten, and a conflict can only turn into `sequence_expired`.

## Comparing payloads

| Option | Result |
| --- | --- |
| One digest per batch, and refuse a batch that splits one | Refuses the honest backend that regroups its commands after a crash |
| A digest of every command ever applied | 16 bytes per command forever: 28 GB per day at 20,000 per second |
| A digest per command of the last 64 batches (chosen) | At most 1 MiB per producer |

A reply is no part of the state, so a node keeps the digests in memory in format 8 too, and uses them for its replies. The effects use only what snapshots hold.
If two writers race under one name in format 8, the log can apply the rest of a batch that conflicts in part. The reply is then 503, since neither 200 nor 409 would be true.
A new tester (a model) showed that a delayed copy of a batch that the log had refused can be applied like that too, 64 batches later. So that refusal is a 503 as well.

## Snapshots

A range of format 9 starts with a marker, so a snapshot that is in progress during the activation, and a restored backup of format 8, need no conversion.
The snapshot's own version stays 7, since the format version that follows it determines the rest.
`backend.Format8` compares 3,000 random steps with the hashes and snapshots that 0.6.0 computed.
