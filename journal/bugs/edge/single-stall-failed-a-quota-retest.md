# An outdated CPU quota delayed recoveries and joins

**Found by** an independent tester (a model), on real processes.

**Symptom.** Just after periodic stalls had ended, joins took 2.3 to 10 s. Recoveries took over 3.5 s if the edge stalled once more for 120 ms.

**Cause.** One long stall failed the [retest](cpu-quota-expiry.md), whose backoff then refused another for 10 s. Joins requested no retest.

**Fix.** A quota stalls the process in each period, so a retest that fails with a single long stall is repeated once. Joins request one retest per inferred quota, outside the recoveries' backoff.

**Tests.** `OutdatedQuota.*`.

**Real processes.** The quota ended within 1 s in all 5 runs that had one. Of 6 runs, 3 admitted everyone within 1.7 s. In the others, at 33 to 47% stolen time, the workers limited the capacity.

**Cost and limits.** Under a lasting quota, the first waiting join costs each resident about 5 refreshes, once. Two long stalls during a retest still fail it.
