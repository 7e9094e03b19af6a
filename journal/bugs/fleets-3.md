# fleets-3: a later bundle replaces the legacy rows of an earlier one

- **Found by** a model tester. The project's records had the related case of a single bundle with only some rows.
- **Symptom:** after a second import, a restored hub asked for the rows again, or silently changed a confirmed count from applied to rejected.
- **Cause:** each import overwrote the previous rows, and any export with one row was trusted.
- **Fix:** a hub keeps the union of its imports, and reports whether they differed (provenance 5). If an entry has read a missing row, hubs
  choose by themselves only if all exports with rows are equal, and have a row for every resolved conflict. Otherwise the status names
  the cause, and `acknowledge-loss --legacy-rows` chooses the union.
- **Rejected:** choosing that union automatically. The lost hubs may have run 0.1.0 during a resolve that a device applied with the preview.
- **Tests:** `a_later_bundle_without_legacy_rows_does_not_discard_the_imported_ones` and
  `incomplete_or_differing_exports_need_an_acknowledgment_and_lose_no_row`.
- **Cost:** a conflict without goods has no row, so a complete bundle of such a database needs the acknowledgment too.
- **Not covered:** if every imported bundle with rows has one that the lost hubs lacked, no remaining data shows that.

The [migration snapshot](../ledger/legacy-rows.md#the-migration-snapshot) replaces that fix, and closes the last case: a device's rows count only after
the operator's acknowledgment (`the_rows_that_a_device_showed_count_only_after_an_acknowledgment`).
