# quorum-3: the rebuild splits a tablet's view from the certified one

- **Found by** a model tester, in the first repair of [record-1](record-1.md).
- **Cause.** An offline tablet rebuilt from its own older snapshot, and only hubs compared digests.
- **Fix.** No node rebuilds without a dispute. A device compares its view with its uplink's, and installs a newer certified snapshot if they differ.
- **Test.** `tombstones_that_the_hubs_agree_on_reach_a_new_device_and_survive_a_replay`. record-1 has the costs.

This fix and its tests were later replaced by [legacy rows](../ledger/legacy-rows.md) and `preview_tombstones.rs`.
