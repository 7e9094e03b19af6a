# K8: A restore that keeps no times went undetected

- **Found by:** A model, by reading the records of release 0.3.0.
- **How it showed:** By reading: if it skipped unchanged files, and the backup was from the last 30 s before a crash.
- **Cause:** The origin file was unchanged, and the restored files had the times of a write.
- **Fix:** The origin file lists the inode numbers of the WAL. `rsync` and other tools that replace a file change them.
- **The two executions:** A tool that overwrites the files in place, keeps no times and skips the origin file leaves what the node leaves if it crashes at the time of the backup, with a wall clock that has just stepped forward. That is a restored image: see [D34](D34.md).
- **Test:** `crates/kumo-node/src/origin.rs`: `a_segment_that_a_restore_replaces_without_keeping_its_times_shows_a_copy`
