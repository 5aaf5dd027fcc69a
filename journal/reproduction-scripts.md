# Earlier reproduction scripts on release 0.6.0

Independent testers (models) had written 216 scripts and scenarios for the faults and gaps of earlier releases. A model that had written none of
the fixes ran each against an installation of e6bce1fe, in its own network, process and mount namespaces, and ran most failures on 25d9a97 (0.5.2) too.
The scripts are not in the repository.

The machine was oversubscribed, with up to 64% of its CPU time stolen. 25 scripts failed or missed a precondition beside builds, and passed a
later run. A pass therefore shows that the fault is gone, but no timing figure.

## Results

No script lost an acknowledged input or showed a wrong world, except the scenario that rolls all disks back.

| Kind of fault | Pass | Pass if adapted | Fail | Undecided |
| --- | --- | --- | --- | --- |
| Consensus: forks, torn and corrupt logs, elections, membership, slow disks | 16 | 3 | 1 | |
| Reverted voters, throwing rules, late closes, abusive probes | 6 | 5 | | |
| Divergence, interrupted restores, foreign directories, positions in backups | 5 | 2 | | |
| Zones: power loss, backhaul outages, moved voters, 236 reconnecting edges | 5 | | | |
| Operator: backups, restores, keys, exit statuses, dashboard | 22 | | | |
| Operations: foreign disks, replaced voters, hung disks, input formats, joins on a full core | 11 | 6 | 1 | |
| Platform: descriptors, HTTP limits, ICMP, ARP, MTU, signals, exit handlers | 13 | | | |
| Networks: defunct sockets, NAT64, new containers, slow connects, unresolved names | 5 | | | |
| Client: sleep, suspension, handles, large inputs, delay spikes | 13 | | 2 | |
| Request histories: link dips, stale quotas, tunnels, random faults | 10 | 2 | 2 | |
| World and feed: large snapshots, dense cells, timers, workers, scene order | 15 | | 1 | |
| Verdicts and reports of `run`, `check` and `simulate` | 23 | 1 | | |
| Engines, updates and a studio's game | 9 | 5 | 1 | |
| Radios and media: delay spikes, queues, H.264 rates | 11 | | | |
| Slow decoders, failing renderers, colors | 5 | 2 | | |
| Overloaded edges and load generators | 2 | | 1 | |
| Scenarios of links and logic faults | 3 | 1 | 2 | 3 |
| Applications on the wall clock | | | | 1 |
| **All** | **174** | **27** | **11** | **4** |

Five of the passes have no verdict of their own: four rides with slow decoders, whose handovers all completed without a freeze, and a demonstration of overload.

## Failures

| Trigger | e6bce1fe | 25d9a97 | Known issue |
| --- | --- | --- | --- |
| An address change at a round trip of 60 and 80 ms (two scripts; limit 4 refreshes) | 5 to 6, and 7 to 9 | 7 to 12, and 10 to 15 | `radios.KnownIssue.long_path` |
| A tunnel of 7 s at 160 ms (limit 500 ms) | 515 to 718 ms | 633 to 709 ms | The same |
| `destroy` before a restarted application's first reply | The session stays | The same | `radios.KnownIssue.close_before` |
| An upgrade from ff23b87 beside a lagging and an empty voter | Refused | The same | `consensus.MigrationKnownIssue` |
| A step of the delay, simulated (freeze p99) | 17 ms | 33 ms | `radios.KnownIssue.handovers` |
| An overloaded edge on a lossless link (limit 2% resent) | 3.1 and 4.0% | 4.5% | `overload.OverloadedEdge.known_issue` |
| 3,000 joins beside 400 players on one core, at 13 to 15% stolen (limit 0.05% missed) | **14.4%** | 0.5% | `overload.CheapFrames.known_issue` |
| H.264 players at 55% load recover on an equal edge (limit 57 frames/s) | **55 beside builds, and 13 at 25% stolen** | 60 at 13% stolen | `overload.WorkerPlacement.known_issue` |
| All voters return to old disks | The checkers report the loss | The same | Beyond the [guarantee](../docs/storage.md#guarantee) |
| A display of 90 Hz expects 85 new frames per second | 58 | 60 | None: [reprojection](../docs/reprojection.md) fills the other refreshes |

The needless resends come from jitter. In simulation they are 1.3, 2.4 and 3.6% at 0.2, 0.8 and 1.4 times the capacity, and 0 without jitter.

The four undecided ones measure a freeze p99 of 17 ms at 13 to 28% stolen. The three scenarios (a backhaul of 30 ms, a leader that pauses
repeatedly, a restart before the leader's death) pass in simulation. The applications woke late as often without a handover, and had a p99 of 0 apart from that.

## Repeat on 24932bcf

79 scripts, those of lost data, restores and most failures, ran again beside the whole test suite. 55 passed at once, and 15 in a later run. Under that load, two
stopped play beside a dead voter, since another waited in the rejoin gate; with cores of their own they resumed within 1 s. None lost an input.
Seven of the failures above recurred, one of them in one of two runs, and the 3,000 joins cost 0.31% without stolen time. The random faults and the ARP outages
missed their preconditions, and have no result.

## Adaptations

Each kept the script's verdict. No second reader has checked them.

| Scripts | Why they failed or proved nothing | Change |
| --- | --- | --- |
| 3 | **They passed on 25d9a97.** Three voters [now wait](quorums.md) if one is dead and another restarts. | Four voters |
| 1 | **It passed on 25d9a97.** The former single voter refuses its old directory, and the other two wait after their pause. | It starts again with an empty directory, as the manual says. |
| 2 | A cold copy needs `recover`. | They run it. |
| 5 | Masks, content versions, events, records and closing a session are new interfaces. | The game uses them. |
| 4 | The position record has another path in `/dev/shm`, so the trigger missed it. | The new path |
| 2 | A client opens a new socket after 750 ms of silence. The proxies knew only its first, so it escaped every tunnel. | Each socket belongs to its handle's link. Most other scripts of these two proxies were repeated. |
| 1 | The proxy selected a link by a session id that datagrams no longer show. | One link for all |
| 1 | A forged probe had the earlier wire format. | The present one |
| 1 | It assumed three voters, and handovers to an edge that keeps pausing. | Three voters, and only the source pauses |
| 7 | `status` prints a hint for three voters, and the example has a second file. | Parsing and an include path |

## Findings

- **Recoveries on one worker were a regression.** At 24932bcf and 2% stolen, 65 of 97 players had as few as 27 frames/s, at a utilization of 0.32 on three workers.
  From reading, `ReservationPool` [packs workers](edge-speed.md) by the expected cost until it has measured one, and that omits H.264. Stolen time was the first, wrong guess.
  The expected cost now includes that encoder, and the script then passed with 99 players at 22% stolen time. Beside the test suite it still failed.
  The estimate is 92 µs against about 280, and a game's own encoder must be in its stated cost. Untried: packing only after a measurement, or never packing recoveries.
- With the proxy corrected, the long tunnel failed again. Its expected failure and that of the address change had been
  [replaced by looser tests](bugs/client/bounds-on-long-paths.md) while the manual kept both guarantees. They are restored.
- Twelve restores of one cold copy pass without `recover`. With it, the second leaves the running edges without a feed: they have the first
  recovery's id, and the copy does not list that as an ancestor. Accepting a sibling would also let an edge join a drill's cluster, so the manual now asks for a restart.
- After five ARP outages of 2.5 s, an edge's capacity stayed at 160 to 254 for 40 s, where 25d9a97 was back at 1,000. The script accepts 200, and frames and joins were unaffected.
