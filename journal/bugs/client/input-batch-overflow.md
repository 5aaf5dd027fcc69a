# Valid inputs overflowed a datagram

**Found by** two independent model testers, of the client library and of histories.

**Symptom.** On a cluster past tick 2^28, a backlog of 8 inputs of 128 bytes and one of 24 ended 12 of 12 handles with
"plaintext_size=1168 exceeds the maximum of 1166", and the inputs were dropped.

**Cause.** `InputQueue` reserved 100 bytes for the other fields of a `StreamUpdate`. Their varints grow with the tick, and with a
stall report they took up to 104.

**Fix.** `fill_update` runs last, and fills what the encoded size of the rest leaves. A larger constant was rejected: the worst
case leaves room for only 7 large inputs, and the next new field would break it again.

**Test.** `InputQueue.an_update_with_the_largest_fields_fits_one_datagram_with_any_backlog`.

**Cost.** An update is encoded twice while inputs are pending.
