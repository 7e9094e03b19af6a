# embedding-4: a correction batch creates stock at a site with over 256 rows

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** An untracked row always seemed unchanged.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. That of [ledger-23](ledger-23.md). Every row is tracked.
- **Test.** `covering_adjustment_detects_a_concurrent_receipt_at_a_site_with_many_rows` in `merges.rs`, under both versions.
