# outages-4: a disk that filled at the last step of a fast-forward left no view after a restart

- **Found by:** a model tester (`full_disk_in_fast_forward_leaves_no_view.py`). [storage-2](storage-2.md) had noted it.
- **Symptom:** Reads worked until a restart, and were then `catching_up` until space was freed.
- **Cause:** The view store was replaced before the chain state was written, and it cannot be served over the old chain.
- **Fix:** The next history segment is written as `history/next.tmp` before the view is installed. The last step only
  renames it. If that write fails, the old view stays. A start deletes the file, which frees the space for its own attempt.
- **Test:** `a_disk_that_fills_during_an_installation_leaves_a_view_after_a_restart`.
- **Cost:** An abandoned fast-forward leaves the file until the next one, or the next start.
- **Notes:** The symptom remains possible if the file system refuses even a rename, or if a crash falls between the two
  steps and another process takes the freed space during the start.
