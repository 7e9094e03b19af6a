# quorum-4: the upgrade changes an outcome on which all nodes agreed

- **Found by** a model tester, in the first repair of [record-1](record-1.md). A confirmed count turned from applied to rejected. It did so too when the only hub lost its view (4b).
- **Cause.** A replay drops the tombstones of version 1, and one had decided that outcome.
- **Fix.** The hubs keep an agreed view and certify it. A replay of outcomes starts with the certified tombstones, which no rule reads before their conflict is closed.
- **Tests.** `tombstones_that_the_hubs_agree_on_reach_a_new_device_and_survive_a_replay`, `a_replay_keeps_the_outcome_that_a_certified_tombstone_decided`. record-1 has the limits.

This fix and its tests were later replaced by [legacy rows](../ledger/legacy-rows.md) and `preview_tombstones.rs`.
