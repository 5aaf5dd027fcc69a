# `put_entity()` dropped an entity silently

**Found by** an independent model that built a game with an economy.

**Symptom.** After `put_entity({.id = 12345})` the entity was absent, no failure was counted, and the call's other changes stayed.

**Cause.** The store took every id without `game_entity_bit` for an avatar, and ignored one without a session.

**Fix.** From format 9 on it throws `std::invalid_argument`, which undoes the call. A speculative run leaves that case to the serial one. A migration's trial
and the conversion of a backup throw in every format, since the entry that activates the rules may activate the format too. Putting the avatar of the session that is
opening stays permitted: the result of `open_session()` replaces it, and throwing would refuse every join of such a game.

The other calls of `World` without an effect ask for what already holds (removing an absent entity or record, closing a closed session), or are documented (`remove_entity()` of an avatar).

**Test.** `backend.PutEntity.*`.

**Cost.** Rules that put the avatar of a closed session now fail that call.
