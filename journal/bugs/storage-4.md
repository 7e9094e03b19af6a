# storage-4: an unreadable sector in the view store froze the view

- **Found by:** a model tester (`bad_sector_in_view_store.py`).
- **Symptom:** The view stopped for good, and status listed no problem.
- **Cause:** EIO was `ViewStoreError::Io`, and only `Corrupt` causes a rebuild.
- **Fix:** A media error in a page read, or while the store opens, is corruption. The same error from a write is not,
  since the stored rows are intact.
- **Test:** `an_unreadable_page_of_the_view_store_is_corruption`.
- **Cost:** None.
