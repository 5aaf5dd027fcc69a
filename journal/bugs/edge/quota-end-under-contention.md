# Joins waited for minutes after a real CPU quota had ended

**Found by** a model that checked a narrowed sentence of the manual, in the simulator.

**Symptom.** An edge had an unstated quota for 70 s, and stalls of 2 to 20 ms throughout. After the quota's end, it refused joins and limited frame rates
for up to 157 s, with 0, 2 or 40 residents. Without the stalls, quotas of 8 and 30 s ended within 6 s.

**Cause.** The [retests](cpu-quota-expiry.md) had backed off while the quota was real. The probe could not replace them: any stall of 15 ms, or above the last pause's, failed its
step, and a join no longer shortened its pauses.

**Fix.** After a pause with contention, only a stall of over 20 ms fails a step. A successful step shortens the retest's backoff to 10 s. A join without room shortens the pause again, and [requests one retest](single-stall-failed-a-quota-retest.md).

| Design, with waiting joins | Until full service | Residents' missed refreshes in 110 s of a real quota with contention |
| --- | --- | --- |
| Before | 27 to 156 s | 0.20 to 0.23% |
| Joins request retests | 22 to 114 s | 0.32 to 0.44% |
| A constant backoff of 10 s | 2 to 15 s | 0.32 to 0.53% |
| A retest after a successful step, and short pauses | 2 to 28 s | 0.16 to 0.30% |
| Chosen | 2 to 6 s; up to 15 s with stalls of at most 12 ms | 0.29 to 0.33%; 0.13 to 0.27% without joins |

The quota lasted 30 or 70 s in the first three rows, and 25 to 32 s in the others.

**Tests.** `EndedLimit.*`, with 70 s. Nothing was measured on real processes.

**Open.** Frequent stalls of over 20 ms still fail the steps, so the backoff of up to 160 s applies (`EndedLimitKnownIssue.frame_rates_return_*`).
