# operator-5: an import skipped missing history

- **Found by:** A model tester.
- **Symptom:** A wiped hub that had taken a device's snapshot regained no history from its backup.
- **Cause:** Checkpoints below the chain's length were skipped, stored or not.
- **Fix:** The import buffers such records in a temporary file, and stores them from the newest one on, so that each is
  authenticated by its successor. A backup that ends within the gap is authenticated by its certificate, after every
  checkpoint of it was compared with the chain's logs. A device stores what it would not prune.
- **Test:** `a_hub_that_lacks_history_exports_no_backup_and_regains_the_history_from_one`.
- **Cost:** Two syncs and one file per record, on the core thread.
- **Rejected:** Storing each record as it arrives. The bundle of an abandoned chain could then leave wrong history
  before its first visible contradiction.
- **Later:** Trusting the certificate of a backup that ends within the gap was wrong; see backups-1.
