# A slow commit blocked every join and recovery

**Found by** two independent model testers, one with a backhaul of 220 ms, and one with a queue of 500 ms from a feed node to the leader.

**Symptom.** Every attempt was cancelled with `twin_late` after 460 ms, for as long as the delay lasted.

**Cause.** The attach needs a round trip to the leader before the first frame. The timeout covered only the client's round trip, and never grew.

**Fix.** The timeout adds twice the destination's feed delay. It also grows by 450 ms with each late twin that had a current feed, up to 1.8 s. That
applies only to a site that has already failed, or after three such twins, so a fourth site still gets its turn within 2 s.

**Tests.** `SlowFeed.permits_joins_and_recoveries_if_every_site_has_one` and `AttemptStateMachineTest.recovers_if_every_attach_commits_late`.

**Cost.** A replacement that can never render holds a player longer. With a slow path to the leader at every site, up to three attempts fail first,
so the recovery can take over 2 s.
