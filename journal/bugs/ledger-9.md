# ledger-9: a returned load is booked as lost

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** An acceptance of 0 reversed the cancellation.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. The cancellation wins, and the source is flagged.
- **Test.** `returned_load_of_which_none_was_accepted_is_not_lost` in `merges.rs`, under both versions.
