# reports-6: a foreign directory in the view store aborted every start

- **Found by:** a model tester (`foreign_directory_aborts_start.py`).
- **Symptom:** SIGABRT after an indexer had created `view/tables/@eaDir`.
- **Cause:** `lsm-tree` asserts that `tables` has no subdirectory. It takes a foreign file for corruption, which cost a
  rebuild.
- **Fix:** Opening removes, and logs, each entry of `tables` that cannot be a table. The rows stay.
- **Test:** `foreign_entries_among_the_tables_leave_the_rows_intact`.
- **Cost:** None.
