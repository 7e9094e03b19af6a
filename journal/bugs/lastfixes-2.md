# lastfixes-2: a hub's restart makes the wrong one of two bundles final

- **Found by** a model tester. It restarted the hubs one at a time, as the status allowed.
- **Cause.** Imported legacy rows were kept in memory. The first restart or crash ended the disagreement, and the other hubs chose the remaining bundle.
- **Fix.** A node stores each bundle's rows in an `M` record until the choice, and reports nothing until it has merged them.
  A restart was also the only way to use one bundle alone. The operator now imports that bundle again, and then acknowledges the loss.
- **Rejected.** Letting the first import after a restart replace the stored rows: a crash between two imports would still decide.
- **Test.** `imported_bundles_disagree_after_a_crash_until_the_operator_selects_one`, on real processes with one hub.
- **Cost.** One record per distinct bundle. A restart forgets the selection, which the status shows.

The [migration snapshot](../ledger/legacy-rows.md#the-migration-snapshot) reintroduced the bug: the first confirmer's bundle decided. Imports are now stored in
the `O` record, and [only the operator selects one](../ledger/legacy-rows.md#uncertified-imports). Requiring one row in the bundle was not enough, since the order
of the imports would still decide. A bundle that arrives after the snapshot is certified changes nothing.
