# storage-5: an unreadable sector in sealed history was never repaired

- **Found by:** a model tester (`bad_sector_in_history.py`).
- **Symptom:** History reads were 500 with no listed problem, and devices that caught up through the hub stalled.
- **Cause:** EIO was `StoreError::Io`, and only `Damaged` lists a checkpoint for refetching.
- **Fix:** As for [storage-3](storage-3.md).
- **Test:** `an_unreadable_history_sector_is_repaired_by_refetching`.
- **Cost:** None.
