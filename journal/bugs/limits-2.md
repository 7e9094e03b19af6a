# limits-2: one entry's rows have no size limit (open)

- **Found by** a model, while fixing [storage-1](storage-1.md).
- **Symptom:** in a test of the view, one entry that reads 48 MiB of rows exceeds every budget. By reading, one batch of
  transactions can name 66,000 stored values of 64 KiB, and its 4 GiB would abort each node that executes it, at every
  start. That was not run.
- **Cause:** all rows that an entry uses are in memory together. Batches are now divided, but not below one entry.
- **Not fixed, and no fix was tried.** Rejecting such an entry changes outcomes, so it needs a rules version and a count
  that is the same whatever a node has cached. Loading rows on demand would not bound the undo records of deletions.
- **Test:** `known_issue_one_entry_that_reads_many_large_rows_takes_bounded_memory`, expected to fail.
