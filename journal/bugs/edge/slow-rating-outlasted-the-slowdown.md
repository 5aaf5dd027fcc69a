# A brief slowdown made handovers overdue for 12 s or more

**Found by** runs on separate machines, in which 3 to 23% of the handovers were overdue. Hardly any handover was refused or cancelled there, so neither the limit on attempts nor penalties explain them.

**Cause.** Four samples with late frames rated a server slow for 12 to 192 s, and arrivals counted its site as 800 m farther for all that time. The hold exists because a server that is slow only under load looks healthy once its
players have left, but it also applied to one that had kept them. Besides, a client that found a neighbor unfit for an evacuation recorded it as slow, which also delayed its ordinary handover there.

**Fix.** A server that has been healthy for 1.5 s with over half of its earlier load takes arrivals again. Its condition keeps the hold time. An unfit neighbor is skipped only by evacuations. A player
does not return within 30 s to a site that is still starved, since an empty server may never be rated slow.

**Tests.** `StallingServers.a_brief_overload_of_the_destination_makes_no_handover_overdue` and `ServerRatingTest.diverts_arrivals_for_its_hold_time_only_if_it_has_lost_most_of_its_load`.

**Cost.** A host that stays slow gets arrivals in its calm seconds. On real machines, 7 of 84 such handovers froze.

**Open.** Players who avoid or leave a site whose servers all stay slow are overdue: 7.7% in a run with one such host.
