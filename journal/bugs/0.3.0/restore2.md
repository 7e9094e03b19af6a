# restore2: an old device's correction batch counted twice

A model tester found it on 2dee6307.

- **How it showed.** A batch of `conflict.resolve` and a move, written before the raise, lost to a correction and became a conflict. Correcting that gave 80 instead of 40, unflagged.
- **Cause.** The correction posted the batch's movement as new goods.
- **Fix.** Under rules 6, correcting a conflict that contains a decision flags its rows and posts nothing, like an import.
- **Open:** A lone `conflict.resolve` of earlier rules that contradicts a correction names no rows. It is listed as a conflict, and flags nothing.
- **Tests.** `receipts.rs` in the ledger tests: `earlier_correction_batch_that_lost_to_another_correction_only_flags`.
