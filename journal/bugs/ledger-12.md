# ledger-12: a group's correction drops a removed tablet's delivery

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** That of [ledger-8](ledger-8.md).
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. That of ledger-8.
- **Test.** `acceptance_is_corrected_before_the_offer_of_a_removed_writer` in `merges.rs`, under both versions.
