# ledger-3: a count misses a concurrent movement

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** It compared a revision number that depends on the order.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. It compares the sum of the movements' identities.
- **Test.** `count_detects_a_concurrent_move_whatever_closed_an_earlier_conflict` in `merges.rs`, under both versions.
