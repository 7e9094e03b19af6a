# ledger-6: a conflict that was closed as not moved takes effect later

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** The rejected resolve found no conflict, and so no rows to flag.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. A resolve records its conflict's rows.
- **Test.** `resolved_entry_that_the_final_order_applies_requests_recounts` in `merges.rs`, under both versions.
