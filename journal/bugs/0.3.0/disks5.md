# disks5: A start after a kill loaded the whole backlog

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** With a backlog of 240 MB, the peak was 737 MB instead of 190.
- **Cause:** The replacement of disks4 loads and encodes every own unconfirmed run.
- **Fix:** Such a start appends instead (disks4). During an upload, the mirror is replaced only once its unconfirmed part has about 16 MiB.
- **Cost and limits:** The mirror shrinks later. The sync job loads and writes a replacement in parts of 4 MiB, also that of a damaged mirror. No test measures that memory, or the limit of 16 MiB.
- **Test:** `crates/kumo-store/tests/storage/mirror.rs`: `a_write_that_only_the_wal_has_is_mirrored_without_space_for_a_second_mirror`
