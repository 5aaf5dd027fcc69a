# Renderers got scenes that game.h rules out

**Found by** an independent model, which tested large worlds with a renderer that checks its calls.

**Symptom.** `Scene::tick` fell by 2 s on a lossy uplink. Skipped ticks and replayed poses had entities from after their `state_tick`.
`prefetch()` preceded `is_ready()`. `determinism` passed the avatar among the entities.

**Cause.** A twin advanced through live scenes while it waited for the pose history. Past scenes were copies of the present one with lower
ticks. `determinism` compared pointers into two copies of one entity.

**Fix.** A twin gets no live scene until its history has been replayed or is 30 ticks overdue, and a later history is ignored. Warm-up scenes
count in `FrameSchedule` like frames, so neither tick can fall. Each skipped tick is looked up in the retained versions. Where the edge has no
state, the scene has no entities, and the avatar's `position_tick` is lowered, as game.h now says. `determinism` compares ids.

**Tests.** `RendererContract`, and `Determinism.passes_the_avatar_only_as_the_avatar`.

**Cost.** One visibility query per skipped tick. Each lost history delays a warm-up by a tick.
