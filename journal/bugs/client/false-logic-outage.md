# The end of a long downlink outage was reported as a logic outage

**Found by** an independent model's test of request histories.

**Symptom.** After a downlink outage of 65 s, most handles reported `logic_outage` in a healthy cluster.

**Cause.** The send time of the source's last status was clamped to one minute ago. Its state then looked 5 s old at the time of sending.

**Fix.** The state of so old a status is compared only with the clock in that status.

**Test.** `LongDownlinkOutage.ends_with_no_logic_outage`.
