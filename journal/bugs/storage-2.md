# storage-2: too little space for a snapshot froze the view, and a restart left none

- **Found by:** a model tester (`snapshot_install_without_space.py`).
- **Symptom:** The view stopped with no listed problem. After a restart, every read and write was `catching_up`.
- **Cause:** The chain fast-forwarded before the view was installed, and the old view cannot follow such a chain. No
  failure of the view reached status.
- **Fix:** The view is installed first, and the chain follows. A start keeps a view store that is ahead of the chain if
  the committed snapshot covers it, and finishes the fast-forward. Status lists a failed installation, a view that
  cannot advance and a refused flush or spill. Failed installations back off to 16 s, since each can fill the disk.
- **Test:** `a_device_without_space_for_a_snapshot_reports_that_and_keeps_its_view`,
  `a_flush_that_lacks_space_is_reported_until_it_succeeds`.
- **Cost:** The checkpoints after a snapshot are committed after its installation, not during it.
- **Notes:** Serving the old view over the new chain was rejected without being built: the graph has already dropped the
  entries that the snapshot confirms. If the disk fills between the installation and the write of the chain state, a
  restart still has no view until there is space for that state; status then reports the full disk.
