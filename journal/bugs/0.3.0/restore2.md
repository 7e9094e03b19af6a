# restore2: an old device's correction batch counted twice

A model tester found it on 2dee6307.

- **How it showed.** A batch of `conflict.resolve` and a move, written before the raise, lost to a correction and became a conflict. Correcting that gave 80 instead of 40, unflagged.
- **Cause.** The correction posted the batch's movement as new goods.
- **Fix.** Under rules 6, correcting a conflict that contains a decision flags its rows and posts nothing, like an import.
- **A lone `conflict.resolve`** of earlier rules names no rows, so one that contradicted a correction flagged nothing. For two periods after the raise, the correction of an
  earlier conflict stores its rows in a tombstone, and that resolve flags them. Later, it is only listed as a conflict.
- **Tests.** `receipts.rs` in the ledger tests: `earlier_correction_batch_that_lost_to_another_correction_only_flags`, `earlier_resolve_that_contradicts_a_correction_flags_the_rows_of_its_target`.
