# tombstones-1: restoring a hub from its own bundle changes confirmed outcomes

- **Found by** a model tester. The only hub was wiped and restored from its bundle. It showed a confirmed count as rejected, and its tablet
  as applied.
- **Cause.** The choice of [legacy rows](../ledger/legacy-rows.md) travelled only from a live hub, so the restored hub chose again without any.
  Restoring from a linked device or from a bundle of 0dcaae3, `recover choose-chain` and `recover follow` showed the same result.
- **Fix.** Nodes store the choice with a confirmer's signature. Bundles carry it, any member serves it, and `choose-chain` takes it from the
  lost chain. A choice that no hub had inherited rows for is marked as assumed, and yields to a signed one until a snapshot is certified.
  Making devices follow the restored hub was rejected: it also converges, but destroys the last record of the confirmed outcomes.
- **Tests.** `a_hub_that_is_restored_from_its_own_or_a_devices_bundle_keeps_its_outcomes`,
  `a_hub_that_is_restored_from_a_bundle_without_the_choice_regains_it_from_a_device`,
  `a_new_device_gets_the_choice_from_a_relay_without_a_hub`.
- **Cost.** Nodes with an assumed choice keep polling until the next snapshot. Outcomes that were confirmed under an assumed choice can
  change when the earlier one returns.
