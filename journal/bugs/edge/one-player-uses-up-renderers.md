# One player used up the renderers of all nearby edges

**Found by** an independent model's test of the clients. Another found the variant with failures.

**Symptom.** A scene that hung each renderer took all 48 graphics contexts of two edges within 45 s, and both stayed ready. A scene that crashed each engine
took the reserve and then every load, so nobody could join.

**Cause.** The pool did not know whose use had cost it a renderer, and served each retry first, as a recovery. Readiness only covered the first loads.

**Fix.** `RendererQuotas` counts per account, or else per session. Every use counts, so it also covers a client that forces recoveries.

- After three renderers, a player gets one per 5 s or four load times. Beyond that, it gets one only from a full pool for which nobody else waits.
- Recoveries have a second quota of that size, toward which only recoveries and failures count. Beyond it, a recovery leaves the reserve and half of the other
  spare renderers, and awaits a full pool only if the failures alone exceed the quota. A deferred request counts as a recovery once its player has no picture.
- It is refused while three of its renderers are being reset or destroyed, or two are overdue. The latter lasts for 10 minutes, which double with each further one.
- An edge without a renderer is not ready while its last load has failed or is overdue.

Refusing beyond the quota was rejected: a player would get no frames from an idle edge after the cause of its failures had ended.

The first version had one quota. An independent model's test showed that six ordinary handovers with loads of 15 s then delayed a recovery by 11.8 s, beside 41 ready
renderers. It now takes 116 ms. Charging only failures was rejected, since forced recoveries would again drain the reserve.

**Tests.** `RendererPoolTest.a_player_whose_scene_*`, `a_player_recovers_*`, `an_edge_is_not_ready_while_it_has_no_renderer_and_can_load_none`, and `RendererQuotas`.

**Cost.** A player who has lately had three recoveries or failures at one edge may recover there later than in 2 s, unless three quarters of its pool are ready, or after failures all.

**Limit.** Many players whose scenes hang, or one with many logins and no account, still use up a game's contexts. The edge then reports that it is not ready.
