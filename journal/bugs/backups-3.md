# backups-3: a backup with entries after a lost one failed to import

- **Found by:** A model tester.
- **Symptom:** The import failed, stored no missing history, and blocked `trust-disk`.
- **Cause:** Since operator-21, a bundle has the entries that follow a lost one, and the import stopped at them.
- **Fix:** Once the bundle's checkpoints are imported, the receiver has all that the exporter had confirmed, so such
  entries were detached there too. They are skipped with a warning in the log. A bundle without a checkpoint is still
  refused.
- **Test:** `a_bundle_with_entries_after_a_lost_one_restores_a_hub`.
- **Cost:** The skipped entries stay only in the bundle, and the command's output does not count them.
