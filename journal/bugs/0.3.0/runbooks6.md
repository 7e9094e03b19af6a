# runbooks6: Exports continue a series with a truncated file, and nothing after it can be restored

- **Found by:** A model tester, on real processes of release 0.3.0.
- **Promise:** O10: an export fails if a file is missing from the series. This was a lead of `restore`.
- **How it shows:** The newest increment is truncated to 0 bytes, as by a failed copy to a new medium. Every later export succeeds. The restore stops at that file, and each later one starts after the gap.
- **Cause:** `export_increment` in `kumo-cli/src/commands/bundle/increments.rs` reads only the file names. No command verifies a series without importing it.
- **Script:** `fault_tests/backups/export_continues_truncated_series.py`
- **Fix:** Each export to a directory verifies the checksums of all earlier files, which costs one read of the series.
- **Test:** `crates/kumo-cli/tests/interface/known_losses.rs`: `an_export_does_not_continue_a_series_with_a_truncated_file`
