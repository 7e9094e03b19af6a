# k11: cached pages counted as durable after a failed fsync

- **Found by:** the project's records (by reading).
- **Symptom:** After a restart with no reboot, writes were acknowledged behind bytes that had never reached the disk.
- **Cause:** Linux marks such pages clean, so the fsync of the next start succeeds without writing them.
- **Fix:** A start writes the WAL and the active history segment again from the synced end on, before it syncs them. The
  in-memory file system now drops the writes of a failed sync, as Linux does.
- **Test:** `a_restart_after_a_failed_fsync_makes_the_cached_data_durable`.
- **Cost:** A start rewrites the data of at most one sync. It skips that on a full copy-on-write file system.
