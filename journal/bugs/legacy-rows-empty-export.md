# A bundle without legacy rows ends a restored hub's wait for them

- **Found by** a model tester, as a lead. A run with the released binaries confirmed it.
- **Symptom:** the only hub was restored from a tablet that had run 0.1.0 during a resolve, and the preview at the raise. A confirmed count changed
  from applied to rejected, with no problem in the status. The bundle of a second tablet, which had the row, was then ignored.
- **Cause:** any exported report skipped the check for reads of [missing rows](../ledger/legacy-rows.md#refusing-instead-of-guessing).
- **Fix:** an assumed choice without any row needs that check too.
- **Test:** `a_bundle_of_a_node_that_showed_no_legacy_row_does_not_end_the_wait_for_them`.
- **Cost:** if the lost hubs had no row either, and an entry has read one, the operator must run `acknowledge-loss --legacy-rows`.

The [migration snapshot](../ledger/legacy-rows.md#the-migration-snapshot) reintroduced the bug for a confirmer's bundle, and deleted the test. Now a bundle
without any row is ignored, and any other uncertified one needs the acknowledgment.
