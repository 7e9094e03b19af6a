# storage-6: a brief shortage of file descriptors stopped all writes

- **Found by:** a model tester (`descriptor_exhaustion_stops_writes.py`).
- **Symptom:** `writes have stopped until restart: cannot sync wal: Too many open files`.
- **Cause:** Each sync of a directory opened it, and any error of a sync job counted as a failed fsync.
- **Fix:** The directories stay open, so a sync needs no descriptor. A refused creation of a segment fails only its own
  write.
- **Test:** `a_sync_of_new_segments_needs_no_file_descriptor`.
- **Cost:** Up to five open descriptors.
