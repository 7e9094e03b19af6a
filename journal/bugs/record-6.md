# record-6: an export from a pruned checkpoint was a 507

- **Found by:** A model tester.
- **Symptom:** A healthy device reported `storage_failed`.
- **Cause:** Every error of the store had that code.
- **Fix:** The export checks its range first, and answers 410 `pruned` with the first usable index.
- **Test:** `a_hub_that_lacks_history_exports_no_backup_and_regains_the_history_from_one`.
- **Cost:** None.
