# storage-3: an unreadable sector prevented every start

- **Found by:** a model tester (`bad_sector_prevents_start.py`). `failed_fsync_prevents_restart.py` has the same cause.
- **Symptom:** One 4 KiB block of the WAL or the active history segment returned EIO, and the node exited at each start
  with 200 intact offline writes on its disk.
- **Cause:** Only a short read counted as damage. The scans propagated every other error.
- **Fix:** A read that fails twice with a media error is damage. The scanner reads 64 KiB ahead, so it then reads sector
  by sector and skips only the frames that overlap a bad one. If unreadable bytes follow the synced end, the whole WAL
  counts as synced and nothing is truncated; a history segment is sealed whole.
- **Test:** `kumo-store/tests/storage/unreadable.rs`.
- **Cost:** Unreadable bytes that held only an unacknowledged write, as after a failed fsync on ext4, are reported as a
  loss too.
