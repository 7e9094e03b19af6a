# ledger-22: an inflow that precedes a correction hides its shortfall

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** Only an inflow after the shortfall flagged.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. The row remembers that reported outflows exceeded inflows, and the correction flags.
- **Test.** `receipt_before_a_correction_does_not_hide_its_shortfall` in `merges.rs`, under both versions.
