# Fleet commands failed whenever one server was down

**Found by** a test with an edge whose name does not resolve, like that of a stopped pod. Of 700 servers, one is always down.

**Symptom.** `client-settings` printed nothing. `keys rotate` never activated its key, and `keys reload` and `migrations` exited with 1.

**Cause.** Each command required an answer from every node.

**Fix.** A silent edge is skipped if the leader shows that its lease has expired, since it then serves nobody. Three measures keep that safe:

- An edge reloads its keys when it becomes ready after 1.5 s or more, so a paused or partitioned one catches up like a restarted one.
- `status` and the dashboard compare each edge's keys with the caller's file, and show an edge without the issuing key as not ready.
- `keys retire --force` still fails, because nothing can promise that the edge returns without the compromised key.

| Option | Why not |
| --- | --- |
| Skip every silent edge | An edge with a wrong `admin_address` serves, and would ignore all new tokens. |
| Reload whenever the file changes | A half-edited file would end streams. |
| Commit the key ids to the log, and let outdated edges refuse service | It would make the forced retirement safe too, but needs a log command and a snapshot field. |

`drain --all-servers` still fails for a silent sibling, since it promises that the whole site refuses arrivals.

**Tests.** `tests/operations/down_nodes_test.py`.
