# consensus-6: a delayed change demotes a hub

- **Found by** a model tester, on real processes: a pending `member add --role writer` was applied after that key's promotion.
- **Cause.** `demote=false` is checked on the admin's node, and the effects check only unseen removals.
- **Fix.** An entry is rejected if a key with one of its names changed after the entry's checkpoint count, or if
  it alters a confirmer set that has changed since. This was first gated on rules version 3, so every custom application at version 1 or 2 kept
  the bug. It now belongs to the [protocol version](../replication/protocol-version.md).
- **Tests.** kumo-chain's `effects` compares the checks with a sequential model.
  `stale_changes::a_delayed_change_does_not_demote_a_confirmer` runs under rules 1, 2 and the newest.
- **Cost.** Of two concurrent changes of one member or of the hubs, the second is `invalid_change`.
