# record-3: an old rejected offer makes an unchecked acceptance fail

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** An entry that saw no handoff looked like one of version 1.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. It records that it saw none.
- **Test.** `unchecked_acceptance_ignores_its_writers_resolved_offer` in `merges.rs`, under both versions.
