# ledger-7: a movement in a rejected resolving batch disappears

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** Only the conflict's rows were flagged.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. The batch's own rows are flagged too.
- **Test.** `rejected_resolving_batch_requests_a_recount_of_its_other_rows` in `merges.rs`, under both versions.
