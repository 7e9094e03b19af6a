# upgrades-3: hubs that are upgraded after a kill overrule the agreed view

- **Found by** a model tester; [record-1](record-1.md) had it as a limit. Two of three hubs were killed on 0dcaae3 and started on the new release. A confirmed count turned from applied to rejected on all nodes.
- **Cause.** A killed hub replays the checkpoints after its stored view. History does not say whether 0.1.0 or 0dcaae3 applied a `conflict.resolve` of rules version 1, and the replay follows 0.1.0. The two hubs then form a majority.
- **Fix.** A data directory shows whether 0dcaae3 wrote it, and its replay then follows 0dcaae3. A wiped hub's view has no vote against an
  inherited one, and signs no snapshot. See [legacy rows](../ledger/legacy-rows.md), also for the cost and for what stays open.
- **Tests.** `an_upgrade_after_a_crash_keeps_the_outcome_that_a_tombstone_decided`, `replayed_rows_never_outvote_inherited_ones`.

With the [migration snapshot](../ledger/legacy-rows.md#the-migration-snapshot), a wiped hub computes no such view at all. The second test is now
`hubs_without_their_data_certify_nothing_until_a_majority_has_a_bundle_with_the_rows`.
