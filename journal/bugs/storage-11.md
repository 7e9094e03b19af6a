# storage-11: stale overlay rows counted stock twice

- **Found by:** a model tester (`stale_overlay_rows.py`).
- **Symptom:** After a kill in a deep reorder and the deletion of `overlay-segments`, a device showed quantity 2 for
  about 100,000 items, also in its confirmed view.
- **Cause:** An undo deletes the metadata row of the overlay store and leaves the other rows. `Spill::restore` took "no
  metadata and no segment file" for an empty store, so later entries executed on their own results.
- **Fix:** A store with any row and no metadata is stale, and is cleared before the next spill.
- **Test:** `rows_without_metadata_or_segment_files_are_deleted`.
- **Cost:** None.
