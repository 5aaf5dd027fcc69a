# What an operator sees and can undo

## Problem

A waiting rejoin gate, a damaged file and a blocked disk were visible only to tests. `status` showed `ready leader` while
every picture had stopped. There was no backup, and a command trusted any node that shared the admin secret.

## Conditions

One table per kind of node maps the status to a code, a severity and a message. The log, `status`, the dashboard, the
metrics and the readiness all derive from it, so a new condition is one function.

Scripts parse the tables of `status` by position, from either end, and expect the state in the second column of every
line. More columns would break the first kind and free text the second. Conditions therefore have a table of their own
whose second column repeats the state, and the rules version and cluster id are lines of one word.

## Two identities

The `cluster_id` is random and lives in the data. It cannot protect a node that has no data yet, such as a new edge or
an empty voter pointed at the wrong cluster. The configured `cluster_name` covers those. Deriving it from the
certificate authority was rejected, since clusters that share keys are the very case. The hosts of a distributed `run`
write their configurations independently, so they derive the name from the scenario and the host list.

## Restore

The command draws a `restore_id`, and uploads once per leader's term. A node ignores an id that it is sending or that
has completed, so a retry after a lost reply or a dead leader restores once.

Another cluster's backup is accepted into a world without sessions and entities. "Has never had a session" would need a
new field in the replicated state, and an empty world has nothing to lose.

The HTTP library reads a body before it calls the handler that checked the secret, and its size limit ignores chunked
and compressed bodies. Raising that limit to a backup's size would have let anyone send 512 MiB. The secret is now
checked before routing, and each endpoint counts its decoded bytes.
