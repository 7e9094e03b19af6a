# operator-2: a restore by `rsync` is not recognized

- **Found by** a model tester, on real processes: three restored hubs confirmed a second issue of the same units.
- **Cause.** `origin` and its record never changed, so an incremental restore skipped both. A copy was also ignored if the
  genesis record had several hubs.
- **Fix.** The origin file alternates between two names at each start, each stop and every 30 s, so a power cut always leaves
  a matching one. That misses a snapshot of a running hub that crashes within 30 s, so a WAL or active history file whose
  change time follows both its modification time and the origin's is a copy too. Copies count in every database.
- **Tests.** `lost_disks::a_restore_of_only_the_changed_files_counts_as_lost_data` (real processes), and the unit tests of
  `origin.rs`.
- **Cost.** Four small syncs every 30 s on every node, on a thread of their own.
- **Limit.** A restore that skips unchanged files but keeps no times is missed if the backup is from the last 30 s before a
  crash.
