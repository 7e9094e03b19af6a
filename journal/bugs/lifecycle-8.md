# lifecycle-8: failed starts make a damaged hub count as intact

- **Found by** a model tester, on real processes: after ten starts with its port in use, a hub with a truncated WAL confirmed
  without `trust-disk`.
- **Cause.** Each open appended a record of the loss, until the WAL passed its synced end. The replica recorded that it had
  lost data only after the transport had started.
- **Fix.** The first such write also stores a record that stays until the replica has recorded the loss and cleared its
  marker.
- **Tests.** `lost_disks::failed_starts_do_not_hide_a_truncated_wal` (real processes). It truncates between two frames: after
  the storage fixes, the script's partial frame stays reported by itself.
- **Cost.** None.
- **Failed attempt.** A separate, smaller write of that record fitted on a full disk when the loss report did not, and so hid
  the truncation.
