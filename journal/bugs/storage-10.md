# storage-10: a deleted view directory froze the view

- **Found by:** a model tester (`missing_view_directory.py`).
- **Symptom:** The worker replayed the same entries until a restart.
- **Cause:** `NotFound` counted as corruption, and the `clear` that repairs corruption failed for the same reason.
- **Fix:** A replacing ingestion creates the directory. The tree stays open: a new one would reuse the table ids of
  snapshots that readers still hold.
- **Test:** `a_store_whose_directory_was_deleted_can_be_cleared_and_filled`.
- **Cost:** None.
