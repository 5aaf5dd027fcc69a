# A new login got `session_closed` just after its predecessor's close

**Found by** an independent model's test of the client.

**Symptom.** 17 of 60 handles that connected with a new token at once after `destroy` ended with `session_closed`.

**Cause.** An id cannot reopen in the entry that closes it, or while the rules' close is pending. The log answered that passing condition with a final reason.

**Fix.** Such a join gets no result, so its edge repeats it. Results are no part of the state, so that holds in format 8 too.

**Tests.** `backend.NewLogin.*`.

**Cost.** That join takes 60 ms longer.
