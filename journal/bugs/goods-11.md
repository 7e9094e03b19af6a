# goods-11: an early receipt does not flag a row that was empty at the raise

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** Earlier versions delete an empty row.
- **Fix.** An unmatched early receipt also flags its destination if its source is a legacy row or has no row.
- **Test.** `early_receipt_flags_a_row_that_version_1_emptied` in `ambiguities.rs`.
