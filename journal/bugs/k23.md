# K23: a conflict rejects other lots of a long import

- **Found by** the project's records.
- **Symptom:** after two overlapping imports of over 10,000 lots, lots that only one file had were missing.
- **Cause:** a write had at most 10,000 entries, so lots shared a batch.
- **Fix:** the import writes one entry per lot, in one write of up to 250,000 entries (`bulk=true`). The batch format
  always allowed that many. Several requests would have lost all-or-nothing.
- **Test:** `a_conflict_in_a_long_file_rejects_no_other_lot`.
- **Cost:** more entries and receipts for a long file.
