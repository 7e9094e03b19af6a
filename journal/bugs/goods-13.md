# goods-13: an earlier count erases a corrected acceptance of version 1

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** That acceptance names no row, so it was in no sum, and the count seemed exact.
- **Fix.** Every flag for guessed goods enters the row's sum of refusals, which a count must have seen to clear it.
- **Test.** `count_that_missed_an_acceptance_of_version_1_keeps_the_flag` in `ambiguities.rs`.
