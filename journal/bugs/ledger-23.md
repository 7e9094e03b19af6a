# ledger-23: a concurrent release makes a correction batch create stock

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** A release did not change the row's revision.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. The adjustment records the unreserved quantity, and always flags.
- **Test.** `concurrent_release_makes_a_covering_adjustment_add_nothing` in `merges.rs`, under both versions.
