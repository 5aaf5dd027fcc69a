# A memory snapshot from a time with three voters forked four

**Found by** the quorum model.

**Symptom.** The promotion of a fourth voter commits without one of the three. That voter and a memory snapshot of another are then a quorum of the three, and commit a second history.

**Cause.** `member add` returned at the commit, although the tolerance of four voters begins only when no quorum of the three can lack the promotion.

**Fix.** The leader of four voters reports one that has not stored the membership. `member add` returns, and a fifth voter is promoted, only when there is none.

**Cost.** If a voter dies during that promotion, play continues, but the command times out until the voter returns. Until it returns, the guarantee is that of three voters.

**Tests.** `consensus.GrowthFromThreeVoters.*`, and the model's `revert_after_growth` and `growth_without_all_voters`.
