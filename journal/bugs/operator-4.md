# operator-4: a hub without history replaced its backup

- **Found by:** A model tester.
- **Symptom:** 715 bytes replaced a backup of 28 MiB, with exit code 0.
- **Cause:** The export began at the first stored checkpoint, and ignored readiness.
- **Fix:** A node without a view exports nothing. A hub that is behind after a data loss, or lacks any checkpoint,
  exports only with `--from-checkpoint`.
- **Test:** `a_hub_that_lacks_history_exports_no_backup_and_regains_the_history_from_one` and
  `a_wiped_hub_exports_nothing_and_trusts_no_disk_after_any_truncated_bundle`.
- **Cost:** A hub whose history is lost for good needs that option for every export.
