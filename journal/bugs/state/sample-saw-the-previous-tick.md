# A sample of an input saw the start of the previous tick

**Found by** a new tester (a model), on real processes.

**Symptom.** Thread-safe rules that expect their unmoved avatar in `find_nearest_at_tick_start()` crashed each leader in turn, until no quorum was left.

**Cause.** The leader samples an input at the next tick, while the store still has the last tick's moves. That query thus answered for the start of the last tick, and `find_entity()` for its end.

**Fix.** A `SpeculativeWorld` whose tick is beyond the store's answers from the current state.

**Test.** `LogicLoad.sample_of_an_input_finds_its_avatar_at_the_start_of_its_own_tick`.
