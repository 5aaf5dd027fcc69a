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

## What players see

The freeze tile counted only handovers, over the edges' lifetime, so it showed 100% while all players were frozen for 8 s.
Clients now report each freeze when it ends. Reporting during a freeze was rejected, since the path that would carry the
report is usually the one that failed. A freeze that does not end has a missing feed as its usual cause, and the edge knows
that by itself, so it is a separate gauge. Players whose edge has died appear only once they have recovered.

A lost majority is no node's condition: each survivor knows only that it has no leader. `status` and the dashboard derive it
from all replies, and only if no edge has a feed, since an admin address can be unreachable while its node runs.

A site has no name, so commands take any of its servers. `slow` is a condition and no state, because such a server still serves.

## Certificates and wrong clocks

`keys renew` with a clock 3 days ahead installed certificates that no node accepted yet. A refusal at the reload alone would
leave those files for the next restart, and comparing clocks first fails when the nodes are unreachable. The start of validity
protects nothing here, so it is now 1970. A reload still refuses a certificate that is not valid by the node's clock.
