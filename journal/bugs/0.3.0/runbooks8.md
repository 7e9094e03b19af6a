# runbooks8: Each interrupted export leaves a hidden partial copy that nothing removes

- **Found by:** A model tester, on real processes of release 0.3.0.
- **Promise:** No numbered one. O10 says that an export adds one numbered file.
- **How it shows:** SIGINT or SIGTERM during `kumo bundle export` leaves an unencrypted `.tmpXXXXXX` file on the backup medium or the courier's stick. Later exports keep it, so a job with a timeout fills the medium.
- **Cause:** `download_bundle` in `kumo-cli/src/commands/bundle.rs` relies on the destructor of `NamedTempFile`, which a signal skips.
- **Script:** `fault_tests/backups/interrupted_export_leaves_temporary_file.py`
- **Fix:** SIGINT and SIGTERM delete the file. A running export locks it, and each export deletes the unlocked ones that kills and power losses have left. Windows has only the first part. Files of earlier releases have another prefix, and stay.
- **Test:** `an_interrupted_export_leaves_no_partial_file`.
- **Cost:** None.
