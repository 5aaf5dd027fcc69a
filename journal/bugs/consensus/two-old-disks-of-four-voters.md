# Two old disks and a lagging voter continued as three of four

**Found by** the simulator, and for five voters by an independent model's test of that area.

**Symptom.** With four voters, two old disks beside a dead and a lagging voter lost acknowledged inputs. The same happened to five voters if the disks predated the fifth's promotion: 95 to 114 inputs.

**Cause.** The gate opened once all voters but one had replied. That finds a holder of every commit despite two old disks only if a quorum has at least four voters.

**Fix.** That passage needs such a quorum, so five voters. The old disks of the second case show four, and therefore wait too. The packaged configuration has six voters.

**Cost.** After a power loss from which one of four voters never returns, an operator must start it empty or run `recover`. One dead voter and one restart still resume.

**Tests.** `consensus.GateRule.keeps_two_old_disks_of_four_*`, `PromotionBesideCrash.*`, `RandomMembership`, and the model's `gate_awaits_the_last_of_four_voters`.
