# `determinism` skipped most of the rules

- **Found by** an independent model's test of a studio's game.
- **Symptom.** It passed rules that wrote the clock into the record of an account.
- **Cause.** Every player was a guest. By reading, it also ran only rules version 1 and content version 1, sent no backend command, and gave renderers no records.
- **Fix.** Three of four players have an account, scenes have their records, and the newest versions run. A second state migrates from the oldest rules. The game states no payloads of its backend,
  so those commands carry a player's. The output says so, and lists the functions that were not called.
- **A regression of the fix,** which its tester found: a build that only added a version differed from the previous one at tick 1. The file now states its versions, and `--compare` plays those too.
- **Cost.** With previous rules, the logic runs twice. Earlier files for `--compare` no longer match.
- **Tests.** `Determinism.finds_rules_that_diverge_only_for_accounts_or_only_for_guests` and the three tests after it.
