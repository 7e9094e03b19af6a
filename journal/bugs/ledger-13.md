# ledger-13: a shortfall cancels an unrelated delivery

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** A corrected inflow repaid it with no flag.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. Only conflicts that were open at the time repay a shortfall, and a later inflow flags.
- **Test.** `corrected_delivery_after_a_shortfall_requests_a_recount` in `merges.rs`, under both versions.
