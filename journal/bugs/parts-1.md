# parts-1: with a slow clock, a write waits for a whole merge of large entries

- **Found by** a model tester. A write took 10.8 s during a merge of 20,000 batches of 100 puts.
- **Cause.** The parts of [storage-8](storage-8.md) were sized by entry count, so up to 32,768 entries of any size ran under the write lock.
- **Fix.** An entry costs one unit per 32 bytes, rounded up, and a part has 16,384 units. The size is the mean of the entry's run,
  which the index has, so nothing is loaded. `can_divide_from` decides both whether to order writes early and whether to divide.
- **Test.** `a_write_with_a_slow_clock_does_not_wait_for_a_merge_of_few_large_entries`.
- **Cost.** More publications, only while writes are ordered before a merge.
- **Large rows.** Size underestimated a small operation on a very large row. A merge is divided only after it has been executed once,
  so a part now also shrinks with the mean size of the values that its entries used. The test is
  `a_write_with_a_slow_clock_does_not_wait_for_small_operations_on_a_large_row`.
- **Staged writes.** A target with staged writes is still not divided, but those writes sort last whatever the clock says, so they do not make the
  worker execute the merge again: `a_staged_write_with_a_slow_clock_does_not_wait_for_a_merge` passes. It does not measure
  the reordering after the missing entries arrive.
