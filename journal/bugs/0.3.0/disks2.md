# disks2: Recovery erased the evidence of an `rsync -a` restore

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** A restored device guaranteed the same units again, and a restored only hub confirmed a second history.
- **Cause:** The file times were read after `Storage::open` had truncated the torn ends of those files.
- **Fix:** `detect_data_copy` runs before the storage opens, also in `recover takeover`, and deletes the origin file, so that the result outlasts a failed start.
- **Cost and limits:** A file that release 0.3.0 had renamed (disks3) can count as one restore at the upgrade.
- **Test:** `crates/kumo-cli/tests/interface/known_losses.rs`: `a_restore_that_keeps_only_modification_times_is_detected_before_recovery_writes`; `origin.rs`: `a_detected_copy_outlasts_the_writes_of_a_failed_start`
