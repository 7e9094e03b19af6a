# ledger-19: every corrected inflow repays one shortfall

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** The unseen part of the shortfall never fell.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. Corrections add up as signed integers, after older shortfalls are written off.
- **Test.** `older_shortfall_takes_no_corrected_inflow` in `merges.rs`, under both versions.
