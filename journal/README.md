# Journal

Each file at this level records one design decision or study: the problem, the options with their measurements, and the choice.
An entry describes the code of its time. The [manual](../README.md#manual) describes today's.

## Handover

- [Masks for cosmetic effects](cosmetic-mask.md)
- [Handover strategies](handover-strategies.md)
- [The similarity gate and the blend](similarity-gate.md)
- [The similarity gate for lossy streams](lossy-gate.md)
- [Warming a twin up](twin-warm-up.md)
- [Site selection](site-selection.md)
- [The lists of sites](site-lists.md)
- [Several servers per site](sibling-servers.md)
- [Position fixes](position-fixes.md)
- [Thrashing](thrashing.md)
- [Hedged recovery](hedged-recovery.md)
- [Evacuations and drains](evacuation.md)
- [Starved servers](starved-servers.md)
- [Leaving or duplicating a degrading host](degrading-hosts.md)
- [Hosts that lose CPU time](stolen-time.md)
- [Handovers under hard conditions, on real processes](handover-matrix.md)

## Client

- [A client without threads and sockets](portable-client.md)
- [Freezes in the browser](browser-freezes.md)
- [Browser tests on slow hosts](browser-tests-on-slow-hosts.md)
- [Stereo](stereo.md)
- [Asynchronous decoders and surfaces](asynchronous-decoders.md)
- [The client's local port and the edges' addresses](client-paths.md)
- [The client follows the edges' load delays](stated-load-delays.md)
- [The client's structure](client-structure.md)
- [The playout controller](playout.md)
- [Stable playout](stable-playout.md)
- [Forecasting delays on a host that slows down](delay-forecast.md)
- [Presentation timing](presentation-timing.md)
- [Pose prediction](pose-prediction.md)
- [Second renderings](second-rendering.md)
- [Reprojection](reprojection.md)
- [Cues](cues.md)
- [Learning stalls across players](stall-prior.md)
- [Input deadlines](input-deadlines.md)
- [Timeouts for requests and states](request-timeouts.md)
- [Tap latency](tap-latency.md)
- [Events for missing frames](outage-events.md)
- [Trials against delay steps, long bursts, recorded drives and position noise](radio-limit-trials.md)
- [The libraries that a studio links](studio-libraries.md)

## Transport and codecs

- [A wire format that can grow](wire-format.md)
- [Content versions](content-versions.md)
- [UDP transport](udp-transport.md)
- [The browser's transport](browser-transport.md)
- [Datagram encryption](datagram-encryption.md)
- [Datagrams without a session id](unlinkable-datagrams.md)
- [Loss recovery](loss-recovery.md)
- [Rate control, queues and delay spikes](rate-control.md)
- [One congestion controller](congestion-control.md)
- [Carrying frames that depend on each other](stream-transport.md)
- [What a loss costs a chain of references](reference-chains.md)
- [The frame codec](frame-codec.md)
- [The lossless inter-frame codec](inter-frame-codec.md)
- [H.264 through OpenH264](h264.md)

## Edge

- [Pooled renderers on their own threads](renderer-pool.md)
- [Engine processes](engine-processes.md)
- [One CPU controller](cpu-controller.md)
- [Spare capacity for optional work](spare-capacity.md)
- [Admission](admission.md)
- [Who bears an overload](overload-priority.md)
- [The collapse at saturation](saturation.md)
- [Balancing workers](worker-balance.md)
- [Slow servers](slow-servers.md)
- [Incarnations and closes on the edge](edge-incarnations.md)
- [Speed of the edge and the load generator](edge-speed.md)
- [What a frame costs its host](host-cost.md)
- [Speed of the stand-in renderer](renderer-speed.md)
- [Event loops and connections of the node programs](node-event-loops.md)

## Log and consensus

- [Testing the quorums against rollbacks](quorum-verification.md)
- [Continuing without a quorum: the `recover` command](recover-command.md)
- [Replicated log](replicated-log.md)
- [Record tags](record-tags.md)
- [Verdicts across memberships, releases and clusters](verdicts-from-logs.md)
- [What `recover` can know about a directory that its node has left](outdated-directories.md)
- [Quorums that share two voters](quorums.md), and [their model](quorum-model.md)
- [Rejoin gate](rejoin-gate.md)
- [Telling a node's own work from a pause](own-work-and-pauses.md)
- [Cluster identity](cluster-identity.md)
- [The intact-disk record](intact-disk-record.md)
- [Restarts and catch-up at the city's size](tier-restart.md)
- [Rules versions, state hashes and restores](one-world.md)
- [Indexed inputs](indexed-inputs.md)
- [Abandoned commands and the replaced world](abandoned-commands.md)
- [Independent review of consensus and the replicated state](consensus-review.md)
- [Review of the documented limits of storage, consensus and upgrades](storage-limits.md)

## Feed and scale

- [Feed and interest](feed-and-interest.md)
- [A feed for a crowd](crowd-feed.md)
- [Fetching the records of arriving sessions](record-fetching.md)
- [Players saw a diverged replica's world](feed-confirmation.md)
- [The feed's window on a long path](feed-window.md)
- [Update flood](update-flood.md)
- [Logic tier speed](logic-tier-speed.md)
- [Where the logic tier's time goes](logic-tier-profile.md)
- [Parallel apply](parallel-apply.md)
- [Running inputs before their entry commits](early-speculation.md)
- [The logic tier with expensive rules on separate machines](logic-tier-on-machines.md)
- [Bounding entries by apply time](apply-time-limit.md)
- [One budget per entry](entry-budget.md)
- [The index of nearest entities](nearest-index.md)
- [Large worlds](large-worlds.md)
- [The nearby part of the directory](nearby-directory.md)
- [The logic tier at 100,000 players](logic-tier-scale.md)
- [The whole city on separate machines](full-city.md)
- [The city with every frame remote](remote-city.md)
- [Where the time goes in the city of 40,000](time-budget.md)
- [The freeze with every frame remote](remote-freeze.md)
- [Auditing the promises on real processes](promise-audit.md)
- [Running on real hosts](real-hosts.md)

## Operation

- [Edges that come and go](edge-fleets.md)
- [Local cluster, dashboard and report page](dashboard.md)
- [Connecting a game's backend](backend.md)
- [Final replies to a backend](final-replies.md)
- [Where two histories of events part](event-lineage.md)
- [Timelines](timelines.md)
- [Fleets of edges](fleets.md)
- [What an operator sees and can undo](operator-view.md)
- [Keeping keys in use and users' files](user-files-and-keys.md)

## Testing and measurement

- [The targets on one machine](one-machine-targets.md)
- [The rush hour with quorums and pooled renderers](rush-hour-with-quorums.md)
- [Deterministic simulation](simulator.md)
- [Oracles for restarts, restores and divergence](simulator-oracles.md)
- [Checking a history without storing it](history-checking.md)
- [Stricter definitions of the figures](figure-definitions.md)
- [Independent fault check](fault-check.md)
- [The upgrades and the tutorial, tried as written](upgrades-and-tutorial.md)
- [The results of the reproduction scripts](reproduction-scripts.md)
- [Fuzzing](fuzzing.md)
- [The tests under sanitizers](sanitizers.md)
- [Sanitizers](sanitizers.md)
- [Load generator](load-generator.md)
- [Stalls of the load generator's host](load-generator-stalls.md)
- [Generated scenarios](scenario-generator.md)
- [Link emulation outside the product](link-emulation-seam.md)
- [The size of a run's summary, and the causes of gaps](summary-size.md)
- [The duration of scripts/test.sh](test-time.md)
- [Baseline](baseline.md)
- [Figures of the first release](first-release-figures.md)
- [The code against what it relies on](dependency-review.md)
- [Review of the documented limits](documented-limits.md)
- [Verdicts on the tests that were deleted, loosened or seed dependent](loosened-tests.md)
- [Verdicts on untraced failures](untraced-failures.md)
- [Earlier reproduction scripts on release 0.6.0](reproduction-scripts.md)

## Bug reports

Each report has a trigger, a cause, and the fixes that were tried. [Known issues](../docs/known-issues.md) lists the open ones.

| Directory | Area |
| --- | --- |
| [bugs/consensus](bugs/consensus/) | Elections, rollbacks, membership and log storage |
| [bugs/restore](bugs/restore/) | Backups, restores and offline backups |
| [bugs/state](bugs/state/) | Sessions, rules and state hashes |
| [bugs/feed](bugs/feed/) | The connections between edges and logic nodes |
| [bugs/edge](bugs/edge/) | Admission, renderers, CPU and link limits |
| [bugs/client](bugs/client/) | Recovery, site selection, playout, inputs and the C API |
| [bugs/video](bugs/video/) | Codecs, the similarity gate and the blend |
| [bugs/security](bugs/security/) | Keys, tokens and the HTTP servers |
| [bugs/operations](bugs/operations/) | Commands, conditions and the dashboard |
| [bugs/lab](bugs/lab/) | Scenarios, checkers and the simulator |
