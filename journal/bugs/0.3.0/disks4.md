# disks4: After a restart during writes, a device with little space refused every write, and saved it

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** With 8 MB unconfirmed and 4 MiB free, each write was a 507 with `possibly_saved`, and the status had no problem.
- **Cause:** One write that only the WAL had made the mirror incomplete, and the only repair replaced the whole file.
- **Fix:** A start appends what an intact mirror lacks. While a damaged one lacks the space for its replacement, writes are refused before they are saved, and the status names the bytes.
- **Cost and limits:** A write that arrives before the first failed replacement is still saved with `possibly_saved`.
- **Test:** `crates/kumo-store/tests/storage/mirror.rs`: `a_write_that_only_the_wal_has_is_mirrored_without_space_for_a_second_mirror`; `crates/kumo-sim/tests/scenarios/mirror.rs`: `a_retry_is_not_acknowledged_while_a_full_disk_keeps_its_write_out_of_the_mirror`
