# K10: Writes behind the hole of a failed fsync

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** Already fixed in release 0.3.0. Each start writes the unsynced end of the WAL, the history and the mirror again (`FrameFile::rewrite_and_sync`), so it does not rely on the advice to drop cached pages.
- **Test:** `crates/kumo-store/tests/storage`: `a_restart_after_a_failed_fsync_makes_the_cached_data_durable`
