# Edges without a table

## Problem

Every edge needed an `[[edge]]` table in its own configuration and in each operator's, so an orchestrator that replaces edges under new ids had to
edit files. An edge that exited stayed in the directory. After 20 replacements, the exited ones hid the live one, and 5 of 8 riders never
reached it (carried over from the study of 25d9a97).

## Where the admin address lives

| Option | Cost |
| --- | --- |
| In `SiteDescriptor` | Every client and every edge would receive it. |
| In `RegisterSiteCommand` | Each edge renews its lease twice per second, and 5,214 leases already take 11 kB per entry. About 20 more bytes each are half of that again (calculated). |
| In a heartbeat outside the log | Lost when both of the edge's nodes restart while the edge is down or cut off, when nobody can command it anyway. |

The [dashboard](timelines.md) needed heartbeats in any case, so they carry it. The directory in the log stays the authority on *which* edges
exist: a command fails for a leased edge that it cannot reach, so a missing heartbeat never makes a key rotation skip one.

## Deregistration

It is a field of the registration and not a command of its own. It then takes the registration's route and repetition, the answer is the
lease that the edge already follows, and only the holder of the lease can remove the site. The removal is sticky for that process, since a delayed
renewal may follow it.

A crashed edge cannot deregister. Its site leaves the clients' lists after 10 s, but stayed in the directory for ever, where it failed `status` and counted
towards the limit of 10,000. Forgetting every such site would hide a dead server that the operator expects back, and would change how
released logs replay. So only an edge without a table marks its registration as ephemeral.
