# Events for missing frames

## Problem

With an expired token, a wrong codec or frame size, or a round trip of 600 ms, an application got neither a frame nor an
event. No outage during a session had an event either.

## Options

| Option | Result |
| --- | --- |
| More reasons in `JoinRefused`, pushed where each failure is handled | Not built. It covers no running session, and most of these causes are the absence of a datagram, which no handler sees. |
| **One observer that notes when each cause was last seen, and reports the first recent one after 1 s without a frame** | Chosen. It changes no decision of the client. |
| The client compares the token's expiry with its wall clock | Not built. A device's clock may be wrong, and only the edge's counts. |
| **The edge answers an authentic request with an expired token** | Chosen. The sender has proved that it holds the key, the reply is smaller than the request, and it has no cookie or status. |
| The edge answers an unknown key with a short unauthenticated reply | Rejected. Every edge would become a reflector that a scan can find, and anybody could forge the reply. Such a token reads as `no_reply`. |

The frame format and a checksum of the codec's name travel in the site's status, so the client sees a mismatch at the probe
and the edge starts no instance.

## What failed

- The reason for a wrong compatibility id alternated with `frames_lost`. Only an attach request shows the mismatch, and the
  next one waits for the refusal's retry delay, so the evidence now lasts that long.
- At a round trip of 1.5 s the reason alternated with `no_reply`, until evidence lasted two round trips longer.
- The guess that 600 ms cannot work was wrong once the playout controller existed. Simulated, the first frame comes after
  1.7 s at a round trip of 400 ms, 2.5 s at 600 ms and 4.1 s at 1 s. At 1.2 s none comes.
