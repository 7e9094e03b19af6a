# ledger-25: a saved count below the reserved quantity leaves no flag

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** The rules never saw an entry that its writer saw rejected.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. `Application::record_expected_rejection` flags its row.
- **Test.** `saved_count_below_the_reserved_quantity_requests_a_recount` in `merges.rs`, under both versions.
