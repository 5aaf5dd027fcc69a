# `destroy` without a live instance left the avatar or dropped inputs

**Found by** model testers of earlier releases, and seen again by an independent model's test of client histories.

**Symptom.** A restarted application that called `destroy` before any reply left its avatar for 120 s. After a suspension, or beside a dead edge, `destroy` dropped the pending inputs.

**Cause.** `destroy` [waited for no reply](destroy-and-pending-inputs.md), so it could neither name the session's holder nor get an instance for its inputs.

**Fix.** The network thread runs the client until an edge can take the close. With pending inputs, that is an instance that has answered since the call, after a join or a recovery if necessary.

A request that carries the handle's age needs no reply, but a paused edge or a replay would deliver it late, and it would then end a successor. A detached thread would outlive the
application's callbacks and the library's unloading.

**Tests.** `LingeringClose.*`, `InputDelivery.a_lingering_close_*` and `CApiClusterTest.destroying_a_restarted_handle_*`.

**Cost.** `destroy` returns at once only with a live instance and no pending input. It otherwise takes a round trip or a recovery: at most 2 s, and 450 ms without a network.

**Open.** A hosted handle, as in a browser, has no thread with which to wait, and no wait helps without a downlink: `KnownIssue.close_before_*`.
