# ledger-8: an acceptance that is corrected before a removed writer's offer credits nothing

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** A revoked offer left no record.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. Every rejected offer has a row, and an acceptance records the whole route.
- **Test.** `acceptance_is_corrected_before_the_offer_of_a_removed_writer` in `merges.rs`, under both versions.
