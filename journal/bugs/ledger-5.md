# ledger-5: a removed tablet's count disappears with no flag

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** Its rejection was deferred to a correction that skips counts.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. The count is recorded at once, and the correction flags.
- **Test.** `corrected_count_of_a_removed_writer_requests_a_recount` in `merges.rs`, under both versions.
