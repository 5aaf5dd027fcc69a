# A full gateway refused native clients

**Found by** an independent model, which reviewed the known limits. A test with a scripted host reproduced it. No real run has saturated the thread.

**Symptom.** Twelve browsers that filled the gateway's thread closed the edge to native clients, which do not use that thread, and made it shed them.

**Cause.** The gateway was a resource of the edge's one capacity, and admission did not know which clients it relays.

**Fix.** The gateway publishes the ports of its paths. A request from one of them meets a second `AdmissionPolicy` over the same reservations, whose capacity includes
the gateway. That is measured per frame of a browser. Native clients, the edge's pressure and its frame rates ignore it, and its excess asks only browsers to leave.

**Tests.** `HandshakeAbuse.browsers_that_fill_the_gateway_leave_room_for_native_clients` and `CapacityEstimation.applies_the_gateway_only_to_browsers`.

**Cost.** An overloaded gateway no longer lowers frame rates or drops twins. It only refuses browsers and asks them to leave.
