# ledger-18: waybill names that differ only after `~` are one

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** Records were found by the base name of aliases.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. A waybill has its exact name, and an acceptance records the name behind an alias.
- **Test.** `names_that_differ_only_at_their_end_are_different_waybills` in `merges.rs`, under both versions.
