# storage-1: valid batches abort every hub at every start

- **Found by** a model tester.
- **Symptom:** 600 batches that each rewrite one 16 KiB row 500 times took a hub to 4 GiB, where the slot table's 32-bit
  offsets ended the process. The entries were on disk, so each start did the same.
- **Cause:** every write appended a copy of its row, and budgets were checked only after 65,536 entries.
- **Fix:**
  - A transaction frees the values that it has replaced (`SlotTable::compact_values`).
  - That alone leaves other inputs: large entries, many entries that each write a large row, and small entries that read
    large rows. So execution now stops after 16 MiB of entries, loaded rows or writes (`ExecutionLimit`), for
    unconfirmed and confirmed entries. A local write empties its table at 32 MiB.
  - While the disk accepts no spill, the view reports an error at 2 GiB instead of reaching the offset limit.
- **Tests:** `kumo-view/tests/engine/memory.rs`, and `batches_that_end_at_the_byte_limit_equal_a_plain_replay`.
- **Cost:** a batch whose rows exceed the limit is loaded again in smaller parts.
- **Still proportional to stored data:** the distinct rows that [one entry writes](limits-2.md), and those that one batch of checkpoints
  changes, are in memory together.
- **Old data:** a hub that 0dcaae3 had aborted, and its device, confirmed all 600 entries with the fixed build, at a
  peak of 59 MiB each.
