# faults-2: a device repaired one snapshot chunk every 2 s

- **Found by:** a model tester (`empty_chunks_after_power_loss.py`).
- **Symptom:** After a power loss in a download, 64 empty chunk files took 129 s to replace.
- **Cause:** The commit removed only the first damaged chunk, and each failure delayed the next step by 2 s.
- **Fix:** The commit verifies all chunks before it fails. Relatedly, a chunk no longer counts as lost when only a
  shortage of file descriptors fails its read or the listing.
- **Test:** `one_commit_removes_every_chunk_that_a_power_loss_has_emptied`,
  `chunks_stay_stored_while_no_file_can_be_opened`.
- **Cost:** None.
