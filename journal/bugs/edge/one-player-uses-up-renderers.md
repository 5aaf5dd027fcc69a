# One player used up the renderers of all nearby edges

**Found by** an independent model's test of the clients. Another found the variant with failures.

**Symptom.** A scene that hung each renderer took all 48 graphics contexts of two edges within 45 s, and both stayed ready. A scene that crashed each engine
took the reserve and then every load, so nobody could join.

**Cause.** The pool did not know whose use had cost it a renderer, and served each retry first, as a recovery. Readiness only covered the first loads.

**Fix.** `RendererQuotas` counts per account, or else per session. It does not ask why a renderer was used up, so it also covers a client that forces recoveries.

- After three renderers, a player gets one per 5 s or four load times. Beyond that, it gets one only from a full pool for which nobody else waits.
- It is refused while three of its renderers are being reset or destroyed, or two are overdue. The latter lasts for 10 minutes, which double with each further one.
- An edge without a renderer is not ready while its last load has failed or is overdue.

Refusing beyond the quota was rejected: a player would get no frames from an idle edge after the cause of its failures had ended.

**Tests.** `RendererPoolTest.a_player_whose_scene_*`, `an_edge_is_not_ready_while_it_has_no_renderer_and_can_load_none`, and `RendererQuotas`.

**Cost.** A player beyond its quota may recover later than in 2 s.

**Limit.** Many players whose scenes hang, or one with many logins and no account, still use up a game's contexts. The edge then reports that it is not ready.
