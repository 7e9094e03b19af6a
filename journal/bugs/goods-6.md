# goods-6: a movement that was saved with `precheck=false` disappears

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** Only refused counts and acceptances set flags, and not those of a removed writer.
- **Fix.** Every refused movement flags its rows; an outflow only while the row has stock, so that an empty row stays unlisted. The cost is that a removed key can set flags.
- **Test.** `saved_outflow_that_stays_rejected_flags_the_row_from_its_first_movement` in `ambiguities.rs`.
