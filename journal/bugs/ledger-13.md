# ledger-13: a shortfall cancels an unrelated delivery

A model tester found it on real processes. It stays open under rules version 2, which is frozen.

- **Cause.** A corrected inflow repaid it with no flag.
- **Fix, in [rules version 3](../ledger-rules-3.md),** which has the costs. Only conflicts that were open at the time repay a shortfall, and a later inflow flags.
- **Test.** `corrected_delivery_after_a_shortfall_requests_a_recount` in `merges.rs`, under both versions.
