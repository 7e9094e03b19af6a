# reports-10: a lot with 1,000 notes cannot be imported

- **Found by** a model tester.
- **Symptom:** the import failed on the size of a batch, after `--dry-run` had accepted it.
- **Cause:** each distinct note is one operation of one batch.
- **Fix:** consecutive notes of such a lot are joined, up to the size of a note. Several entries per lot were rejected,
  because one marker cannot guard them. `--dry-run` now groups the rows too.
- **Test:** `a_lot_with_more_notes_than_a_batch_has_operations_keeps_every_note`.
- **Cost:** the notes of one lot must still fit into one entry.
