# storage7: The upgrade took an intact device of 0.3.0 for a restored one

- **Found by:** A model tester.
- **How it showed:** It lost its protected stock until it reached a hub.
- **Cause:** That release's rename of a history file leaves the change time that a restore leaves.
- **Fix:** While the origin file is of an earlier release, only the WAL is examined. Every checkpoint changes the WAL too.
- **Test:** `fault_tests/upgrades/upgrade_after_fast_forward_reports_restore.py`, and `a_history_file_that_release_0_3_0_has_renamed_is_no_copy` in `crates/kumo-node/src/origin.rs`
